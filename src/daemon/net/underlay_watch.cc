#include "daemon/net/underlay_watch.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "daemon/firewall/wires.h"
#include "daemon/host_check.h"
#include "daemon/kernel/interfaces.h"
#include "operator/circuits.h"
#include "wire/datagram.h"

namespace tallymesh {
namespace {

constexpr std::string_view kProbeStart{"\0size", 5};
constexpr size_t kProbeSenderAt = kProbeStart.size() + 1 + sizeof(uint16_t);
constexpr Duration kNoticeableWait = 3ms;
// In a second: more than a round of probes. Anyone can ask, and answers do not wait in the link's queue.
constexpr size_t kMostAnswers = 20;

size_t headers_to(const Endpoint& neighbor) { return wire::is_ipv4(neighbor.address) ? 28 : 48; }

std::string too_small(const std::string& name, size_t mtu, size_t datagram_bytes, size_t headers,
                      std::string_view effect) {
  const size_t needed = datagram_bytes + headers;
  const size_t least = smallest_datagram() + headers;
  return fmt::format(
      "the way to {} has an MTU of {}, and needs {}: larger datagrams are {}. {}", name, mtu, needed, effect,
      mtu < least ? fmt::format("Raise it: even the lowest datagram_bytes needs {}", least)
                  : fmt::format("Raise it, or lower datagram_bytes by {} on every router", needed - mtu));
}

std::string too_slow(const pb::Neighbor& neighbor, double bps) {
  const double certified = static_cast<double>(neighbor.capacity_bps());
  return fmt::format(
      "the link to {} queues or loses datagrams at about {:.0f} Mbit/s, {}. That is only what it carried, and a "
      "router that is short of CPU looks the same: find out the circuit's real rate before you set capacity_mbps",
      neighbor.name(), bps / 1e6,
      certified > 0 ? fmt::format("but is certified for {:g}", certified / 1e6) : "and has no certified capacity");
}

std::string loses_datagrams(const std::string& name, const RateWatch::Spell& spell) {
  return fmt::format(
      "the link to {} keeps losing datagrams ({:.0f}% are repairs) at {:.0f} Mbit/s, and shows no queue: a faulty "
      "wire or box, or a policer. That says nothing of its capacity",
      name, 100 * spell.repaired_share, spell.carried_bps / 1e6);
}

std::string spoils_trains(const std::string& name) {
  return fmt::format(
      "datagrams for {0} are lost in batches, and arrive singly: UDP offloads are spoiled by the kernel, card or "
      "filter "
      "of this host (GSO) or of {0} (GRO). So they are sent singly, which takes more CPU. Mend that host, or set "
      "'offloads: false' there",
      name);
}

std::string takes_longer(const std::string& name, const RateWatch::Spell& spell) {
  return fmt::format("the round trip to {} rose from {:.0f} to {:.0f} ms at {:.0f} Mbit/s: a queue, or a longer way",
                     name, 1e3 * seconds(spell.least_round_trip), 1e3 * seconds(spell.round_trip),
                     spell.carried_bps / 1e6);
}

}  // namespace

std::string check_mtu(const DaemonConfig& config, const std::string& name, size_t datagram_bytes) {
  const Endpoint& neighbor = config.neighbors.at(name);
  const size_t needed = datagram_bytes + headers_to(neighbor);
  const size_t mtu = known_path_mtu(neighbor, source_of_link(config, name)).value_or(needed);
  return mtu < needed ? too_small(name, mtu, datagram_bytes, headers_to(neighbor), "fragmented") : "";
}

bool is_size_probe(Bytes datagram) {
  return datagram.size() >= kProbeSenderAt && datagram[0] == 0 && as_text(datagram).starts_with(kProbeStart);
}

std::optional<RouterId> sender_named_in(Bytes datagram) {
  const size_t at = as_text(datagram).starts_with(kProbeStart) ? kProbeSenderAt : wire::kAddressSize - sizeof(RouterId);
  return datagram.size() < at + sizeof(RouterId) ? std::nullopt : std::optional(load<RouterId>(&datagram[at]));
}

UnderlayWatch::UnderlayWatch(const DaemonConfig& config, RouterId self, UdpSocket& socket, Callbacks callbacks)
    : config_(config), self_(self), socket_(socket), callbacks_(std::move(callbacks)) {
  for (const auto& [name, endpoint] : config.neighbors) choose_source(name, endpoint);
}

void UnderlayWatch::choose_source(const std::string& name, const Endpoint& endpoint) {
  const wire::Address source = source_of_link(config_, name);
  socket_.set_source(endpoint, source != config_.listen.address ? std::optional(source) : std::nullopt);
}

void UnderlayWatch::on_probe(const Endpoint& from, Bytes datagram) {
  Link& link = links_[from];
  const size_t size = load<uint16_t>(&datagram[kProbeStart.size() + 1]);
  const bool is_answer = datagram[kProbeStart.size()] % 2 != 0;
  const uint8_t tag = datagram[kProbeStart.size()] / 2;
  if (is_answer && tag != 0) {
    link.trains.on_answer(tag);
    has_news_of_trains_ = true;
  } else if (is_answer && link.sizes) {
    link.sizes->on_answer(size);
    if (size == config_.router.datagram_bytes && !may_be_limited(link.circuits))
      callbacks_.use_small_datagrams(from, false);
  }
  const bool is_whole = size == datagram.size() && size <= config_.router.largest_datagram();
  if (!is_answer && is_whole && ++link.asked[tag != 0] <= kMostAnswers)
    unsent_answers_.emplace_back(from, Probe{.size = size, .tag = tag, .is_answer = true});
}

bool UnderlayWatch::may_be_limited(const std::vector<Endpoint>& circuits) const {
  return std::ranges::any_of(circuits, [this](const Endpoint& circuit) {
    const std::optional<SizeSearch>& sizes = links_.at(circuit).sizes;
    return sizes && sizes->may_be_limited();
  });
}

void UnderlayWatch::answer_probes() {
  for (const auto& [to, answer] : unsent_answers_) send_probe(to, answer);
  unsent_answers_.clear();
}

void UnderlayWatch::on_departure(const Endpoint& to, Duration wait) {
  links_[to].waited_in_kernel |= wait > kNoticeableWait;
}

void UnderlayWatch::poll(Instant now, uint64_t repaired_bytes, const std::function<pb::Status()>& status) {
  if (repaired_bytes != repaired_bytes_ && config_.offloads && doubts_.due(now)) {
    repaired_bytes_ = repaired_bytes;
    doubt_trains(status());
  }
  const bool is_due = now - polled_ >= 1s;
  if (std::exchange(has_news_of_trains_, false) || is_due) try_trains(now);
  if (!is_due) return;
  const double elapsed = seconds(now - std::exchange(polled_, now));
  const pb::Status known = status();
  for (const pb::Neighbor& neighbor : known.neighbors()) {
    const auto endpoint = config_.neighbors.find(neighbor.name());
    if (endpoint != config_.neighbors.end()) look_at(neighbor, endpoint->second, elapsed);
  }
}

void UnderlayWatch::doubt_trains(const pb::Status& status) {
  for (const pb::Neighbor& neighbor : status.neighbors()) {
    for (int circuit = 0; circuit < std::max(neighbor.circuits_size(), 1); ++circuit) {
      const auto far_end = config_.neighbors.find(circuit_name(neighbor.name(), circuit));
      if (far_end == config_.neighbors.end()) continue;
      Link& link = links_[far_end->second];
      const uint64_t repaired = neighbor.datagrams_repaired();
      if (std::exchange(link.repaired_at_doubt, repaired) >= repaired || !socket_.has_sent_trains(far_end->second))
        continue;
      link.trains.doubt();
      has_news_of_trains_ = true;
    }
  }
}

void UnderlayWatch::try_trains(Instant now) {
  for (const auto& [name, endpoint] : config_.neighbors) {
    Link& link = links_[endpoint];
    if (const auto tag = link.trains.next(now)) send_trial(endpoint, *tag);
    socket_.allow_trains(endpoint, link.trains.allows_trains());
    note(link, "offload", link.trains.is_spoiled() ? spoils_trains(name) : "");
  }
}

void UnderlayWatch::send_trial(const Endpoint& to, uint8_t first_tag) {
  for (size_t probe = 0; probe < TrainTrial::kSizes.size(); ++probe) {
    if (probe % 2 == 0) {
      socket_.flush();
      socket_.allow_trains(to, probe == 0);
    }
    queue_probe(to, {.size = TrainTrial::kSizes[probe], .tag = static_cast<uint8_t>(first_tag + probe)});
  }
  socket_.flush();
  socket_.has_sent_trains(to);  // this one is no reason for another
}

// The router counts repairs for the whole link, so the first circuit's entry stands for that.
void UnderlayWatch::look_at(const pb::Neighbor& neighbor, const Endpoint& endpoint, double seconds) {
  const Losses losses{
      neighbor.datagrams_repaired() - std::exchange(links_[endpoint].repaired, neighbor.datagrams_repaired()),
      std::exchange(links_[endpoint].abandoned, neighbor.datagrams_abandoned()) < neighbor.datagrams_abandoned()};
  Traffic sent;
  Traffic received;
  bool waited_in_kernel = false;
  std::vector<Endpoint> all;
  std::vector<Endpoint> deciding;
  for (int circuit = 0; circuit < std::max(neighbor.circuits_size(), 1); ++circuit) {
    const auto far_end = config_.neighbors.find(circuit_name(neighbor.name(), circuit));
    if (far_end == config_.neighbors.end()) continue;
    const bool is_in_use =
        neighbor.rtt_ms() > 0 && (neighbor.circuits().empty() || neighbor.circuits(circuit).why().empty());
    const uint32_t source_ports = neighbor.circuits().empty() ? 1 : neighbor.circuits(circuit).source_ports();
    Link& one = look_at_sizes(far_end->first, far_end->second, losses, is_in_use, source_ports);
    sent.add(one.sent.bytes, one.sent.datagrams);
    received.add(one.received.bytes, one.received.datagrams);
    one.sent = one.received = {};
    waited_in_kernel |= std::exchange(one.waited_in_kernel, false);
    all.push_back(far_end->second);
    if (is_in_use || neighbor.rtt_ms() == 0) deciding.push_back(far_end->second);
  }
  for (const Endpoint& circuit : all) links_[circuit].circuits = deciding;
  Link& link = links_[endpoint];
  if (link.faults.contains("loop") && neighbor.circuits().empty()) return;
  callbacks_.use_small_datagrams(endpoint, may_be_limited(deciding));
  const auto bps = [&](Traffic traffic) {
    return 8.0 * (traffic.bytes + traffic.datagrams * headers_to(endpoint)) / seconds;
  };
  if (neighbor.rtt_ms() > 0) {  // it has a session
    link.rate.on_second({static_cast<double>(neighbor.capacity_bps()), bps(sent), bps(received),
                         std::min(1.0, static_cast<double>(losses.repairs) / std::max(1.0, 1.0 * sent.datagrams)),
                         std::chrono::duration_cast<Duration>(neighbor.rtt_ms() * 1ms), waited_in_kernel});
  }
  note_rate(neighbor, link);
}

UnderlayWatch::Link& UnderlayWatch::look_at_sizes(const std::string& name, const Endpoint& endpoint,
                                                  const Losses& losses, bool is_in_use, uint32_t source_ports) {
  Link& link = links_[endpoint];
  const size_t wanted = config_.router.datagram_bytes;
  const size_t headers = headers_to(endpoint);
  link.asked = {};
  choose_source(name, endpoint);
  const std::string loop = check_loop(config_, name);
  note(link, "loop", loop);
  if (!loop.empty()) return link;  // the MTU that the kernel knows is the TUN device's
  if (!link.sizes) link.sizes.emplace(wanted);
  if (losses.repairs > 0) link.sizes->doubt();
  // A search stays with its port until the full size has crossed. The next doubt tries another.
  if (!link.sizes->has_begun()) link.probed_port = (link.probed_port + 1) % std::max(source_ports, 1U);
  if (losses.has_abandoned) link.sizes->hurry();
  if (is_in_use) {
    for (const size_t size : link.sizes->next_round()) send_probe({endpoint, link.probed_port}, {.size = size});
  }
  const auto limit = link.sizes->limit();
  note(link, "mtu",
       limit ? too_small(name, *limit + headers, wanted, headers, "lost") : check_mtu(config_, name, wanted));
  return link;
}

void UnderlayWatch::note_rate(const pb::Neighbor& neighbor, Link& link) {
  const auto full_at = link.rate.full_at_bps();
  note(link, "rate", full_at ? too_slow(neighbor, *full_at) : "");
  const auto loss = link.rate.loss();
  note(link, "loss", loss ? loses_datagrams(neighbor.name(), *loss) : "");
  // It may be no fault at all, so it raises no alarm.
  link.faults.erase("delay");
  if (const auto delay = link.rate.delay()) link.faults["delay"] = takes_longer(neighbor.name(), *delay);
}

void UnderlayWatch::queue_probe(const Destination& to, const Probe& probe) {
  Buffer datagram(kProbeStart.begin(), kProbeStart.end());
  put<uint8_t>(datagram, 2 * probe.tag + probe.is_answer);
  put<uint16_t>(datagram, probe.size);
  put(datagram, self_);
  if (!probe.is_answer || probe.size < datagram.size())
    datagram.resize(probe.size);  // no answer is longer than its probe
  socket_.send(to, datagram);
}

// By itself, as a train could cross a virtual link whole.
void UnderlayWatch::send_probe(const Destination& to, const Probe& probe) {
  socket_.flush();
  queue_probe(to, probe);
  socket_.flush();
}

void UnderlayWatch::note(Link& link, const std::string& kind, const std::string& fault) {
  if (fault.empty()) return void(link.faults.erase(kind));
  if (link.faults.insert_or_assign(kind, fault).second) callbacks_.raise_alarm(fault);
}

std::vector<UnderlayFault> UnderlayWatch::faults() const {
  std::vector<UnderlayFault> faults;
  for (const auto& [name, endpoint] : config_.neighbors) {
    const auto link = links_.find(endpoint);
    if (link == links_.end()) continue;
    for (const auto& [kind, detail] : link->second.faults) faults.push_back({name, kind, detail});
  }
  return faults;
}

}  // namespace tallymesh
