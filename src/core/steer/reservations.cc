#include "steer/reservations.h"

#include <cmath>

#include "base/limits.h"
#include "routing/paths.h"
#include "wire/signed.h"

namespace tallymesh::steer {

namespace {

// The stronger its claim, the further a packet may run ahead of the rate. So victims are the last to be left out.
Duration lead_of(pb::Request::Reason reason) {
  return limits::kReservedBurst * (1 + reason) / (1 + pb::Request::Reason_ARRAYSIZE);
}

}  // namespace

const Route* Reservations::kept_route(const Route& route, CustomerId customer, uint32_t flow, size_t bytes) const {
  const Claim* claim = claims_.find(route, customer, flow);
  const bool stays = claim && claim->route != route && grants_.has_room(claim->route, bytes, lead_of(claim->reason));
  return stays ? &claim->route : nullptr;
}

bool Reservations::covers(const Route& route, CustomerId customer, uint32_t flow, size_t bytes) {
  Claim* claim = claims_.find(route, customer, flow);
  Slot* slot = claim ? slot_for(route, *claim) : nullptr;
  if (!slot) return false;
  if (claim->route != route) claim->route = route;
  if (claim->reason > slot->reason) std::tie(slot->reason, slot->customer) = std::pair(claim->reason, customer);
  return use(*slot, bytes, claim->reason);
}

bool Reservations::covers_copy(const Route& route, size_t bytes) {
  const auto slot = std::ranges::find(slots_, route, &Slot::route);
  return slot != slots_.end() && use(*slot, bytes, pb::Request::LOSING);
}

bool Reservations::use(Slot& slot, size_t bytes, pb::Request::Reason reason) {
  slot.used = context_.clock.now();
  slot.since_asked += static_cast<double>(bytes);
  slot.bytes += static_cast<double>(bytes + wire::packet_overhead(slot.route.size()));
  return grants_.has_room(slot.route, bytes, lead_of(reason));
}

// A slot goes to a stronger claim at once, and to an equal one after a lifetime, so that every route has its turn.
Reservations::Slot* Reservations::slot_for(const Route& route, const Claim& claim) {
  if (const auto slot = std::ranges::find(slots_, route, &Slot::route); slot != slots_.end()) return &*slot;
  const Instant now = context_.clock.now();
  if (slots_.size() < limits::kReservationSlots) slots_.emplace_back();
  const auto worth = [&](const Slot& one) {
    const bool is_idle = one.route.empty() || now - one.used > limits::kIdleReservation;
    return std::pair(is_idle ? -1 : one.reason, one.taken);
  };
  Slot& slot = *std::ranges::min_element(slots_, {}, worth);
  if (worth(slot) > std::pair<int, Instant>(claim.reason, now - limits::kReservationLife)) return nullptr;
  if (route.size() > limits::kLongestReservedRoute || std::isinf(routing::narrowest(context_.topology, route)))
    return nullptr;
  const Epoch last_asked = slot.asked.epoch();
  slot = {.route = route, .reason = claim.reason, .customer = claim.whose.customer, .taken = now};
  slot.asked.set_epoch(last_asked);
  return &slot;
}

// It asks for twice the peak, and asks again when that is nearly used, or half of its life is over.
void Reservations::poll() {
  const Instant now = context_.clock.now();
  const Duration elapsed = now - std::exchange(polled_, now);
  const Epoch epoch = context_.clock.epoch();
  for (Slot& slot : slots_) {
    if (slot.route.empty() || now - slot.used > limits::kIdleReservation) continue;
    slot.time += seconds(std::min(elapsed, now - slot.taken));
    if (now - slot.taken < limits::kSteeringRound / 2) continue;
    slot.peak = std::max(slot.peak, slot.bytes / slot.time);
    const double kept = std::exp2(-seconds(elapsed) / seconds(limits::kRecentTime));
    slot.bytes *= kept;
    slot.time *= kept;
    if (epoch > slot.asked.epoch() && is_due(slot)) ask(slot, 2 * std::exchange(slot.peak, 0) + limits::kLeastRequest);
  }
}

// A slot's first request goes at once, however thin the route, and so do a victim's and a renewal. A route that only
// wants more must earn that, or on thin links the requests would outweigh the packets that they are for.
bool Reservations::is_due(const Slot& slot) const {
  const pb::Request& last = slot.asked;
  if (last.route().empty() || slot.reason != last.reason()) return true;
  if ((context_.clock.epoch() - last.epoch()) * 1s >= limits::kReservationLife / 2) return true;
  const bool is_outgrown = 1.25 * slot.peak > static_cast<double>(last.bytes_per_second());
  if (!is_outgrown || grants_.is_cut(slot.route)) return false;
  return slot.reason != pb::Request::LOSING || slot.since_asked >= limits::kBytesPerRequest;
}

void Reservations::ask(Slot& slot, double bytes_per_second) {
  pb::Request& request = slot.asked;
  slot.since_asked = 0;
  request.clear_route();
  for (const RouterId router : slot.route) request.add_route(number(router));
  request.set_slot(&slot - slots_.data());
  request.set_epoch(context_.clock.epoch());
  request.set_bytes_per_second(static_cast<uint64_t>(bytes_per_second));
  request.set_reason(slot.reason);
  grants_.on_request(context_.self.id(), wire::sign(request, context_.self.key));
}

CustomerId Reservations::customer_of(const Route& route) const {
  const auto slot = std::ranges::find(slots_, route, &Slot::route);
  return slot == slots_.end() ? kAllCustomers : slot->customer;
}

}  // namespace tallymesh::steer
