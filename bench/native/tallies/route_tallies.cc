// src/core/audit's logs, tallies, reports and loss notes, called as forward::Forwarder calls them but without the
// links.
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"
#include "dataplane/count/tallies.h"
#include "operator/authority.h"
#include "tallies/scheme.h"

namespace tallymesh::bench {
namespace {

const Route kRoute = {RouterId{0}, RouterId{1}, RouterId{2}, RouterId{3}, RouterId{4}, RouterId{5}};
constexpr Instant kStart(1h);

crypto::Secret seed_of(size_t router) { return {static_cast<uint8_t>(router), 1}; }

wire::Self identity(size_t router, uint64_t capacity_bps) {
  const crypto::SecretKey operator_key(seed_of(kRouters));
  const crypto::SecretKey key(seed_of(router));
  CertificateTerms terms{kRoute[router], std::to_string(router), key.public_keys()};
  for (const size_t neighbor : {router - 1, router + 1}) {
    if (neighbor < kRouters) terms.links.push_back({kRoute[neighbor], std::to_string(neighbor), 1, capacity_bps});
  }
  return {operator_key.public_key(), key, wire::Certificate::read(issue_certificate(terms, operator_key)).value()};
}

struct Node final : link::Listener, link::NeighborListener, boundary::KeyEvents {
  Node(wire::Self identity, const Clock& clock, const routing::Topology& topology)
      : self(std::move(identity)),
        random(seed_of(number(self.id()))),
        links({self, clock, random, counters, *this, 250ms, 1472}, neighbors),
        neighbors({self, clock, random, counters, *this}, links),
        context{
            {self, clock, random, counters, {topology, verdicts}, kInterval, 250ms}, links, {self, clock, topology}},
        log(clock, random.secret(), context.trace_age() + limits::kLogSlack),
        notes(context) {
    context.keys.tell(*this);
  }

  void transmit(RouterId, Bytes) override {}
  void on_frame(RouterId, Bytes, const wire::FrameMetadata&) override {}
  void on_overflow(Bytes, const wire::FrameMetadata&) override {}
  void on_given_up(Bytes, const wire::FrameMetadata&) override {}
  void on(const boundary::KeyMissing& event) override {
    context.keys.execute(boundary::SetKey{event.certificate, self.key.shared_with(event.certificate.exchange_key)});
  }
  bool is_dead_key(RouterId, uint32_t) const override { return false; }

  wire::Self self;
  crypto::Random random;
  Counters counters;
  link::Links links;
  link::Neighbors neighbors;
  verdict::Verdicts verdicts;
  count::Context context;
  count::PacketLog log;
  count::LossNotes notes;
};

class RouteTallies final : public Scheme, count::SentRuns::Listener, count::Observer {
 public:
  explicit RouteTallies(uint64_t capacity_bps)
      : nodes_(make_nodes(capacity_bps)),
        ingress_(nodes_[0]->context, *this, *this),
        egress_(nodes_.back()->context),
        fullness_(const_cast<link::Health&>(nodes_[kMiddle + 1]->links.find(kRoute[kMiddle])->health()).fullness) {
    egress_.set_sender([this](Bytes report) { send_back(Buffer(report.begin(), report.end())); });
  }

  void carry(Bytes payload, Fate fate) override {
    frame_.clear();
    boot_ = ingress_.stamp(frame_, kRoute,
                           {payload.empty() ? CustomerId{} : load<CustomerId>(payload.data()), 0, payload.empty()});
    nodes_[0]->context.keys.key_for(kRoute.back())->seal(frame_, payload, wire::Sealed::kReal, boot_);
    const wire::Packet packet = wire::Packet::parse(frame_).value();
    for (size_t at = 0; at <= kMiddle; ++at) nodes_[at]->log.took(kRoute[at == 0 ? 0 : at - 1], packet);
    if (fate == Fate::kOverflows) {
      nodes_[kMiddle]->log.lost(kRoute[kMiddle - 1], packet, count::PacketLog::Fate::kOverflow);
      nodes_[kMiddle]->notes.on_overflow(packet.header);
    }
    pass_middle(packet, fate, [&](const wire::Packet& passed) { arrive(passed); });
  }

  void advance(Duration now) override {
    clock_.advance(kStart + now);
    if (!polls_.due(clock_.now())) return;
    egress_.poll();
    for ([[maybe_unused]] const auto& probe : ingress_.poll()) {
      costs.bytes += (kRouters - 1) * wire::packet_overhead(kRouters);
      carry({}, Fate::kArrives);
    }
    for (const auto& node : nodes_) node->log.poll(), node->notes.poll();
    ingress_.for_each([&](const Route&, const auto& totals) { findings.noted = totals.noted; });
  }

 private:
  std::vector<std::unique_ptr<Node>> make_nodes(uint64_t capacity_bps) {
    std::vector<std::unique_ptr<Node>> nodes;
    for (size_t router = 0; router < kRouters; ++router) {
      const wire::Self& self = nodes.emplace_back(new Node(identity(router, capacity_bps), clock_, topology_))->self;
      pb::Advertisement all_up;
      all_up.set_up("\xff");
      topology_.install(kStart - 1min, std::make_shared<wire::Certificate>(self.certificate), all_up, {});
    }
    return nodes;
  }

  void arrive(const wire::Packet& packet) {
    fullness_.add(clock_.now(), packet.bytes.size());
    for (size_t at = kMiddle + 1; at < kRouters; ++at) nodes_[at]->log.took(kRoute[at - 1], packet);
    if (nodes_.back()->context.keys.key_for(kRoute[0])->open(packet, opened_, boot_) == wire::Sealed::kForged) {
      egress_.on_forged(packet.header);
    } else {
      egress_.on_packet(packet, 0s);
    }
  }

  void send_back(Buffer frame) {
    for (size_t at = kRouters; at-- > 0;) {
      Buffer annotated = nodes_[at]->notes.annotate(wire::Report::parse(frame).value(), frame, at);
      if (!annotated.empty()) frame = std::move(annotated);
      if (at > 0) costs.bytes += frame.size();
    }
    ingress_.on_report(wire::Report::parse(frame).value());
  }

  void on_damage(const Route&, const count::Damage& damage) override {
    using Kind = count::Damage::Kind;
    Findings::Harm& harm = findings.harm[damage.sender.customer];
    (damage.kind == Kind::kDropped   ? harm.dropped
     : damage.kind == Kind::kAltered ? harm.altered
                                     : harm.invented) += damage.count;
  }
  void on_outcomes(const Route&, std::span<const count::Outcome>) override {}
  void on_report(const Route&, std::span<const wire::Note>) override {}
  void on_link_failure(const Route&, size_t) override {}
  void on_disorder(const Route&, std::string_view, bool) override {}

  Clock clock_{kStart, MeshTime(24h)};
  routing::Topology topology_;
  std::vector<std::unique_ptr<Node>> nodes_;
  count::SentRuns ingress_;
  count::ReceivedRuns egress_;
  link::FullnessMeter& fullness_;  // a session would feed it
  Ticker polls_{40ms};
  Buffer frame_;
  Buffer opened_;
  BootId boot_{};
};

}  // namespace

std::unique_ptr<Scheme> make_route_tallies(double packets_per_second) {
  return std::make_unique<RouteTallies>(static_cast<uint64_t>(8 * kPayload * packets_per_second));
}

}  // namespace tallymesh::bench
