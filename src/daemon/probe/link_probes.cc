#include "daemon/probe/link_probes.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <asio/post.hpp>

#include "daemon/firewall/wires.h"
#include "daemon/store/mesh_folder.h"
#include "operator/circuits.h"
#include "operator/key_files.h"
#include "operator/probe_words.h"
#include "wire/credential.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr Duration kPauseThatLoses = 1s;  // a machine that stood still may have missed datagrams, or forgotten them
constexpr Duration kAlarmSpacing = 30s;

bool answers_probes(const Router& router, RouterId neighbor) {
  const auto signed_words = router.advertisement_of(neighbor);
  const auto says = signed_words ? wire::peek<pb::Advertisement>(signed_words->second) : std::nullopt;
  return says && wire::has(says->features(), wire::kLinkProbes.number);
}

}  // namespace

// One circuit to one neighbour.
class LinkProbes::Way final : probe::Outlet {
 public:
  struct Setup {
    std::string name;  // by circuit_name()
    wire::Address source;
    Endpoint far_end;
    std::string signatures;  // of the two certificates
    std::optional<probe::Sender::Terms> terms;

    bool operator==(const Setup&) const = default;
  };

  Way(LinkProbes& all, probe::Ends ends, Setup its_setup)
      : setup(std::move(its_setup)),
        circuit(std::move(ends), all.key_, fresh_secret(), *this, setup.terms),
        all_(all) {}

  const Setup setup;
  probe::Circuit circuit;

 private:
  bool send(const probe::Envelope& envelope, Bytes datagram) override {
    return all_.sockets_.send(setup.source, setup.far_end, envelope, datagram);
  }
  uint16_t number_of_port(size_t port) override { return all_.sockets_.number_of_port(setup.far_end, port); }
  uint64_t own_losses() override { return all_.callbacks_.socket_drops() + all_.pauses_; }
  void on_round(const pb::ProbeRound& signatures, probe::Round round) override {
    all_.on_round(*this, signatures, std::move(round));
  }

  LinkProbes& all_;
};

LinkProbes::LinkProbes(asio::io_context& io, const DaemonConfig& config, const Router& router, Callbacks callbacks)
    : io_(io),
      config_(config),
      router_(router),
      callbacks_(std::move(callbacks)),
      key_(config.router.key_seed),
      folder_(mesh_folder(config)) {}

LinkProbes::~LinkProbes() = default;

void LinkProbes::on_datagram(Bytes datagram) {
  const Key key{load<RouterId>(&datagram[1]), datagram[wire::LinkProbe::kCircuitAt]};
  if (const auto way = ways_.find(key); way != ways_.end()) return way->second->circuit.on_datagram(datagram);
  if (key.second < wire::kMostCircuits) called_.insert(key);
}

void LinkProbes::poll(Instant now) {
  pauses_ += now - std::exchange(now_, now) > kPauseThatLoses;
  if (ways_.empty() && called_.empty() && config_.probed_links.empty()) return;
  if (!looks_.due(now)) return;
  if (reviews_.due(now)) review();
  for (const ProbeSockets::TimeExceeded& answer : sockets_.take_answers()) {
    for (const auto& [key, way] : ways_) {
      if (way->setup.far_end == answer.to) way->circuit.on_time_exceeded(now, answer.port, answer.from, answer.quoted);
    }
  }
  const MeshTime time = router_.mesh_time(now);
  for (const auto& [key, way] : ways_) way->circuit.poll(now, time);
}

// So a reload, a new certificate and a pardon need tell it nothing.
void LinkProbes::review() {
  sockets_.follow(config_.listen.address);
  auto before = std::exchange(ways_, {});
  const std::set<Key> called = std::exchange(called_, {});
  const auto own = wire::Certificate::read(router_.certificate());
  if (!own) return;
  for (const wire::Certificate::Link& link : own->links) {
    for (size_t circuit = 0; circuit < std::max<size_t>(own->circuits_to(link.neighbor).size(), 1); ++circuit) {
      const Key key(link.neighbor, circuit);
      if (before.contains(key) || called.contains(key) || config_.probed_links.contains(router_.name_of(key.first)))
        review(*own, key, before);
    }
  }
}

void LinkProbes::review(const wire::Certificate& own, Key key, std::map<Key, std::unique_ptr<Way>>& before) {
  const auto neighbor = router_.certificate_of(key.first);
  if (!neighbor || router_.is_dead(router_.credential_of(*neighbor))) return;
  const std::string name = circuit_name(neighbor->name, key.second);
  const auto far_end = config_.neighbors.find(name);
  if (far_end == config_.neighbors.end()) return;
  Way::Setup setup{name, source_of_link(config_, name), far_end->second,
                   own.envelope.signature() + neighbor->envelope.signature(), terms_for(own, key)};
  if (setup.terms) setup.terms->destination = far_end->second.text();
  std::unique_ptr<Way>& old = before[key];
  ways_[key] = old && old->setup == setup
                   ? std::move(old)
                   : std::make_unique<Way>(*this, probe::Ends{own, *neighbor, key.second}, std::move(setup));
}

std::optional<probe::Sender::Terms> LinkProbes::terms_for(const wire::Certificate& own, Key key) const {
  const auto probed = config_.probed_links.find(router_.name_of(key.first));
  if (probed == config_.probed_links.end() || !answers_probes(router_, key.first)) return std::nullopt;
  const std::vector<wire::Circuit> circuits = own.circuits_to(key.first);
  probe::Sender::Terms terms{.plan = config_.probe, .circuit_id = probed->second};
  terms.capacity_bps = circuits.empty() ? own.capacity_to(key.first) : circuits[key.second].capacity_bps;
  const auto largest = static_cast<uint32_t>(config_.router.datagram_bytes);
  if (terms.plan.sizes.empty()) terms.plan.sizes = probe::Plan::usual_sizes(largest);
  for (uint32_t& size : terms.plan.sizes) size = std::min(size, largest);
  return terms;
}

void LinkProbes::on_round(const Way& way, const pb::ProbeRound& signatures, probe::Round round) {
  const probe::Ends& ends = way.circuit.ends();
  const bool is_outgoing = round.sent.router() == number(ends.own.id);
  if (is_outgoing) records_[way.setup.name].total += {round.left(), round.lost()};
  pb::ProbeEvidence certificates;
  for (const wire::Certificate* end : {&ends.own, &ends.neighbor}) *certificates.add_certificates() = end->envelope;
  if (!desk_) {
    const auto on_finding = [this, self = ends.own.name](const ProbeDesk::SignedRound& last, probe::Finding finding) {
      const std::string direction =
          direction_text(self, last.circuit.substr(0, last.circuit.find('/')), last.round.sent);
      asio::post(io_, [this, circuit = last.circuit, direction, finding = std::move(finding)] {
        this->on_finding(circuit, direction, finding);
      });
    };
    const auto raise_alarm = [this](const std::string& fault) {
      asio::post(io_, [this, fault] { callbacks_.raise_alarm(fault); });
    };
    desk_.emplace(ProbeDesk::Callbacks{on_finding, raise_alarm});
  }
  const uint64_t time_ms = is_outgoing ? round.sent.from_ms() + round.sent.lasted_ms() : round.arrived.time_ms();
  desk_->take({rounds_folder(folder_, ends.neighbor.name, is_outgoing), std::move(certificates), signatures,
               std::move(round), is_outgoing ? way.setup.name : "", now_, time_ms});
}

// The alarm is repeated when the probes come to name other hops.
void LinkProbes::on_finding(const std::string& circuit, const std::string& direction, const probe::Finding& finding) {
  Record& record = records_[circuit];
  record.weighed = now_;
  if (!finding.is_lasting) {
    record.fault.clear();
    return record.alarmed_hops.reset();
  }
  record.fault = fmt::format("{} loses probes, by the counts of its two ends. Lately: {} This is no blame", direction,
                             finding_text(finding));
  record.hops = absl::StrJoin(finding.hops(), ", ", [](std::string* out, const auto& hop) { *out += hop_text(hop); });
  if (record.alarmed_hops == record.hops || now_ < record.next_alarm) return;
  record.alarmed_hops = record.hops;
  record.next_alarm = now_ + kAlarmSpacing;
  callbacks_.raise_alarm(record.fault);
}

void LinkProbes::describe(ProcessStatus& process) const {
  for (const auto& [key, way] : ways_) {
    const probe::Sender* sender = way->circuit.sender();
    if (!sender) continue;
    ProbedCircuit& shown = process.probes.emplace_back(ProbedCircuit{way->setup.name, sender->pps()});
    shown.void_rounds = sender->void_rounds();
    const auto record = records_.find(way->setup.name);
    if (record == records_.end()) continue;
    shown.sent = record->second.total.sent;
    shown.lost = record->second.total.lost;
    if (record->second.fault.empty() || now_ > record->second.weighed + probe::kAlarmWindow) continue;
    shown.losing_at = record->second.hops;
    process.underlay.push_back({way->setup.name, "probes", record->second.fault});
  }
}

}  // namespace tallymesh
