#include "core/chain.h"

namespace tallymesh::audit {
namespace {

const crypto::SecretKey kOperator({99});

std::string name_in_chain(int router) { return std::string(1 + router / 26, static_cast<char>('a' + router % 26)); }

wire::Self self_of(uint8_t router, size_t routers, uint32_t k) {
  const crypto::SecretKey key({router, 1});
  pb::Certificate says;
  says.set_id(router);
  says.set_name(name_in_chain(router));
  says.set_key(std::string(as_text(key.public_key())));
  says.set_exchange_key(std::string(as_text(key.public_keys().exchange)));
  says.set_generation(1);
  says.set_max_compromised(k);
  says.set_max_adjacent(k);
  for (const int neighbor : {router + 1, router - 1}) {
    if (neighbor < 0 || std::cmp_equal(neighbor, routers)) continue;
    pb::Certificate::Link& link = *says.add_links();
    link.set_neighbor(neighbor);
    link.set_name(name_in_chain(neighbor));
    link.set_cost(1);
    link.set_capacity_bps(Chain::kCapacity);
  }
  return {kOperator.public_key(), key, wire::Certificate::read(wire::certify(says, kOperator)).value(), BootId{1}};
}

}  // namespace

Chain::Node::Node(Chain& chain, wire::Self who)
    : self(std::move(who)),
      random(crypto::Secret{static_cast<uint8_t>(self.id())}),
      ledger(self, chain.clock, counters, *this),
      worker_links({self, chain.clock, random, counters, *this, 250ms, 1472}, links),
      links({self, chain.clock, random, counters, *this}, worker_links),
      context{{self, chain.clock, random, counters, {chain.topology, ledger.excluded()}, 3s, 250ms},
              worker_links,
              {self, chain.clock, chain.topology}},
      tallies(context, *this, auditor.investigation),
      table(self.id(), chain.clock, counters, chain.topology, ledger.excluded()),
      auditor({self, chain.clock, random, counters, links, tallies, chain.topology, ledger, 3s}, table, *this),
      chain_(chain) {
  context.keys.tell(auditor.key_exchange);
  auditor.forget();
  links.set_caught_up();
  links.set_filter([this](RouterId to, pb::Control& message) {
    chain_.in_flight_.emplace_back([this, to, message]() mutable { chain_.deliver(self.id(), to, message); });
    return false;
  });
}

std::vector<std::string> Chain::Node::verdicts() const {
  std::vector<std::string> ids;
  for (const auto& [id, exclusion] : ledger.excluded().all()) ids.push_back(id);
  for (const auto& [router, admission] : auditor.admissions.in_force()) ids.push_back(admission->id());
  return ids;
}

void Chain::Node::poll() {
  worker_links.measure_load();
  links.tell_of_shortage();
  if (!is_disk_slow) ledger.on_stored(ledger.last_ticket());
  auditor.poll();
  for (const auto& link : worker_links.all()) link->on_synced();
  links.tend_handshakes();
  worker_links.poll();
}

void Chain::Node::transmit(RouterId to, Bytes datagram) {
  chain_.in_flight_.emplace_back([this, to, copy = Buffer(datagram.begin(), datagram.end())] {
    chain_[number(to)].worker_links.on_datagram(copy);
  });
}

void Chain::Node::on_durable(const verdict::Record& record, RouterId, const verdict::ExcludedSet&) {
  chain_.in_flight_.emplace_back([this, message = record.message] {
    for (const auto& node : chain_.nodes_) node->ledger.submit(message, self.id());
  });
}

const wire::Certificate* Chain::Node::certificate_of(RouterId router) const {
  return chain_.topology.certificate(router);
}

Chain::Chain(size_t routers, uint32_t k) {
  for (size_t router = 0; router < routers; ++router) {
    nodes_.push_back(std::make_unique<Node>(*this, self_of(router, routers, k)));
    advertise(router, true);
  }
  wait(2 * limits::kSummaryInterval);
}

Route Chain::whole() const {
  Route all;
  for (const auto& node : nodes_) all.push_back(node->self.id());
  return all;
}

Buffer Chain::packet(wire::Class traffic_class, Duration age) {
  Buffer frame;
  wire::RouteHeader::put(frame, whole(), wire::run_id(1, traffic_class), sequence_++,
                         wire::header_time(clock.mesh() - age));
  frame.resize(100);
  return frame;
}

void Chain::carry(Bytes frame, size_t first, size_t last, wire::FrameMetadata metadata) {
  const wire::Packet packet = wire::Packet::parse(frame).value();
  for (size_t position = first; position <= last; ++position) {
    count::Tallies& tallies = nodes_.at(position)->tallies;
    tallies.log.took(packet.header.route[position == 0 ? 0 : position - 1], packet);
    if (position > 0 && !tallies.segment_counters.on_arrival(packet, position, metadata).has_room) return;
    if (position + 1 == nodes_.size() || !tallies.segment_counters.on_departure(packet, position, false, metadata))
      return;
    if (packet.header.traffic_class() == wire::Class::kProtected) tallies.guarantees.add(packet, position);
  }
}

void Chain::send(int packets, size_t last, wire::Class traffic_class) {
  for (; packets > 0; --packets) carry(packet(traffic_class), 0, last);
}

void Chain::overflow(int packets, size_t last, wire::Class traffic_class) {
  for (; packets > 0; --packets) {
    const Buffer frame = packet(traffic_class);
    carry(frame, 0, last);
    nodes_.at(last)->tallies.overflows.add(wire::RouteHeader::parse(frame).value(), last);
  }
}

void Chain::advertise(size_t position, bool is_up) {
  pb::Advertisement says;
  says.set_up(is_up ? "\3" : "\2");
  says.set_boot(1);
  auto certificate = topology.node(nodes_.at(position)->self.id()).certificate;
  if (!certificate) certificate = std::make_shared<wire::Certificate>(nodes_[position]->self.certificate);
  topology.install(clock.now(), certificate, says, {});
}

void Chain::wait(Duration time) {
  for (const Instant end = clock.now() + time; clock.now() < end;) step();
}

void Chain::step() {
  clock.advance(clock.now() + kStep);
  const bool is_review = reviews_.due(clock.now());
  for (const auto& node : nodes_) {
    node->poll();
    if (is_review) node->auditor.review(0);
  }
  for (; !in_flight_.empty(); in_flight_.pop_front()) in_flight_.front()();
}

void Chain::deliver(RouterId from, RouterId to, pb::Control& message) {
  if (on_control && !on_control(from, to, message)) return;
  Auditor& auditor = nodes_.at(number(to))->auditor;
  if (message.has_exchange()) auditor.exchange.on_message(from, message.exchange());
  if (message.has_admissions()) auditor.admissions.on_message(from, message.admissions());
  if (message.has_trace()) auditor.tracer.on_trace(from, message.trace());
  if (message.has_testimony()) auditor.tracer.on_testimony(from, message.testimony());
}

}  // namespace tallymesh::audit
