// The calls of a Router that are for its worker. If the planes are kept apart, these touch nothing of the other.
#include "router/parts.h"
#include "router/prework.h"

namespace tallymesh {

void Router::on_datagram(Instant now, Bytes datagram) {
  if (!parts_->advance_links(now)) return parts_->worker.context.counters.count(Reject::kNoSession);
  parts_->worker.links.on_datagram(datagram);
}

// Even if the lease has run out since it was read: nobody would send it again, as a neighbour does a datagram.
void Router::on_packet(Instant now, Bytes packet) {
  const bool joins_batch = !parts_->crossing && now == parts_->clock.now();
  if (!joins_batch) parts_->advance_worker(now);
  if (!parts_->crossing && !parts_->worker.forwarder.has_batch()) parts_->supervisor.publish_for_ingress();
  parts_->worker.forwarder.on_customer_packet(packet);
}

void Router::on_datagrams(Instant now, std::span<const Bytes> datagrams, Prework* prework) {
  const bool is_taken = parts_->advance_links(now);
  if (prework) parts_->worker.forwarder.begin(prework->packets_);
  if (!is_taken) {
    for (const Bytes datagram : datagrams) on_datagram(now, datagram);
  } else {
    parts_->worker.links.on_datagrams(datagrams, prework ? &prework->trains_ : nullptr);
  }
  if (prework) parts_->worker.forwarder.end();
}

void Router::header_into(Prework* prework) {
  parts_->worker.forwarder.header_into(prework ? &prework->packets_ : nullptr);
}

void Router::on_sealed(const link::SealedTrain& train) {
  link::Link* link = parts_->worker.links.find(train.neighbor);
  if (link && link->session()) link->session()->on_train_sealed(train);
}

void Router::forward() {
  if (may_forward()) parts_->worker.forward();
}

void Router::use_small_datagrams(RouterId neighbor, bool is_wanted) {
  if (link::Link* link = parts_->worker.links.find(neighbor)) link->use_small_datagrams(is_wanted);
}

void Router::on_discarding(RouterId neighbor) {
  parts_->tell_control([this, neighbor] { parts_->links.tell_of_discarding(neighbor); });
}

void Router::ask_to_slow_down(uint64_t bps) {
  parts_->tell_control([this, bps] { parts_->links.ask_to_slow_down(bps); });
}

std::optional<RouterId> Router::first_hop_of(Bytes packet) { return parts_->worker.forwarder.first_hop_of(packet); }

bool Router::has_backlog() const { return parts_->worker.has_backlog(); }

uint64_t Router::packets_handled() const {
  const Counters& counters = parts_->worker.context.counters;
  return counters.packets_received + counters.packets_offered - counters.drops[static_cast<size_t>(Drop::kShed)];
}

void Router::on_packet_refused(Bytes packet, pb::Loss::Cause cause) {
  const auto header = wire::IpHeader::parse(packet);
  if (!header || wire::is_multicast_on_its_link(packet)) return;
  ++parts_->worker.context.counters.packets_refused;
  parts_->worker.tallies.ingress.losses().add(parts_->worker.customers.count(header->source), cause);
}

void Router::on_undelivered(RouterId ingress, uint32_t packets) {
  parts_->worker.tallies.egress.on_undelivered(ingress, packets);
}

void Router::on_spoofed(uint64_t packets) { parts_->worker.context.counters.count(Drop::kSpoofed, packets); }

uint64_t Router::repaired_bytes() const { return parts_->worker.context.counters.bytes.repair; }

void Router::poll_worker(Instant now) { parts_->crossing->poll(now); }

bool Router::may_forward() const { return !parts_->crossing || parts_->crossing->is_leased(); }

bool Router::wants_packets() const { return may_forward() && !parts_->worker.forwarder.is_hold_full(); }

bool Router::needs_control() const { return parts_->crossing->has_news(); }

}  // namespace tallymesh
