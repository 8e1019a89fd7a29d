#include "control/neighbor/neighbors.h"

#include "wire/packed_exchange.h"

namespace tallymesh::link {

void Neighbors::follow_certificate() {
  match_certificate();
  std::erase_if(neighbors_, [this](const auto& one) { return !find(one.first); });
  in_order_.clear();
  for (const auto& link : all())
    in_order_.push_back(&neighbors_.try_emplace(link->neighbor(), context(), shared_, *link).first->second);
}

void Neighbors::prefetch() const {
  prefetch_sessions();
  for (size_t at = 0; at < all().size(); ++at) {
    if (!all()[at]->is_asleep()) in_order_[at]->prefetch();
  }
}

// An idle link's Neighbor stays out of the cache.
void Neighbors::poll() {
  for (size_t at = 0; at < all().size(); ++at) all()[at]->is_asleep() ? all()[at]->poll() : in_order_[at]->poll();
}

bool Neighbors::send(RouterId to, const pb::Control& message, const Route& segment) {
  using By = boundary::Send::By;
  const Link* link = find(to);
  if (!link || !link->session()) return false;
  std::optional<pb::Control> filtered;
  if (filter_ && !filter_(to, filtered.emplace(message))) return true;
  const pb::Control& outgoing = filtered ? *filtered : message;
  if (message.has_record() && outgoing.has_record()) return send_record(of(*link), outgoing);
  const bool is_packed = outgoing.has_exchange() && context().self.certificate.sends_short_forms();
  if (is_packed) wire::pack(*packed_.mutable_exchange() = outgoing.exchange());
  (is_packed ? packed_ : outgoing).SerializeToString(&scratch_);
  const bool is_asked = message.has_trace() || message.has_testimony() || message.has_canvass();
  const By unless_summary = is_asked ? By::kTraces : By::kStream;
  return of(*link).send_message(as_bytes(scratch_), message.has_exchange() ? By::kSummaries : unless_summary, segment);
}

bool Neighbors::send_record(Neighbor& neighbor, const pb::Control& message) {
  ShownCertificates& shown = neighbor.shown_to_it();
  pb::Control shorter = message;
  shown.shorten(*shorter.mutable_record());
  shorter.SerializeToString(&scratch_);
  if (!neighbor.send_message(as_bytes(scratch_))) return false;
  shown.note(message.record());
  return true;
}

void Neighbors::measure_load() {
  context().overload.on_poll(context().counters.packets_offered, shares_core());
  if (!context().overload.is_witness() || !shortages_.due(context().clock.now())) return;
  pb::Control message;
  message.set_shortage(true);
  for (const auto& link : all()) send(link->neighbor(), message);
}

void Neighbors::ask_to_slow_down(uint64_t bps) {
  slowdowns_.add(context().clock.now(), bps);
  pb::Control message;
  message.set_slow_down(bps);
  for (const auto& link : all()) {
    send(link->neighbor(), message);
    link->expect_at_most(bps);
  }
}

void Neighbors::tell_of_discarding(RouterId neighbor) {
  pb::Control message;
  message.set_discarding(true);
  if (send(neighbor, message)) find(neighbor)->on_discarding();
}

size_t Neighbors::count_answered() const { return std::ranges::count_if(in_order_, &Neighbor::has_answered); }

}  // namespace tallymesh::link
