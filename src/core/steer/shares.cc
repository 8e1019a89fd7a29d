#include "steer/shares.h"

#include <map>

#include "base/limits.h"
#include "wire/certificate.h"
#include "wire/signed.h"

namespace tallymesh::steer {
namespace {

// The most that one more party could get of the room, if it were shared max-min fairly with these demands.
template <typename Party>
double level(double room, const std::map<Party, double>& demands) {
  std::vector<double> sorted;
  sorted.reserve(demands.size());
  for (const auto& [party, demand] : demands) sorted.push_back(demand);
  std::ranges::sort(sorted);
  for (size_t served = 0; served < sorted.size(); ++served) {
    const double equal_share = room / static_cast<double>(sorted.size() - served + 1);
    if (sorted[served] >= equal_share) return equal_share;
    room -= sorted[served];
  }
  return room;
}

using ByReason = std::array<double, pb::Request::Reason_ARRAYSIZE>;

// Without a floor for the weaker reasons, one ingress that claimed the strongest could leave them nothing.
double part_of(size_t own, double room, ByReason demands) {
  const double floor = limits::kWeakerShare * room;
  demands[own] = room;
  for (size_t reason = demands.size() - 1;; --reason) {
    double part = room;
    for (size_t weaker = 0; weaker < reason; ++weaker) part -= std::min(demands[weaker], floor);
    if (reason == own) return part;
    room -= std::min(demands[reason], part);
  }
}

// Down to two significant bits, so that not every newcomer to a link changes every grant.
double rounded(double share) {
  double step = 0.25;
  while (share > 0 && share < 2 * step) step /= 2;
  return share >= 3 * step ? (share >= 4 * step ? 4 : 3) * step : std::min(share, 2 * step);
}

}  // namespace

std::optional<Request> Request::read(const pb::Signed& envelope) {
  const auto says =
      envelope.body().size() <= limits::kLargestRequest ? wire::peek<pb::Request>(envelope) : std::nullopt;
  if (!says || says->slot() >= limits::kReservationSlots || !pb::Request::Reason_IsValid(says->reason())) return {};
  Request request{{}, says->slot(), says->epoch(), static_cast<double>(says->bytes_per_second()), says->reason()};
  for (const uint32_t id : says->route()) {
    if (!wire::is_router_id(id) || std::ranges::count(request.route, wire::router_id(id)) > 0) return {};
    request.route.push_back(wire::router_id(id));
  }
  if (request.route.size() < 2 || request.route.size() > limits::kLongestReservedRoute) return {};
  request.envelope.set_body(envelope.body());
  request.envelope.set_signature(envelope.signature());
  return request;
}

MeshTime Request::until() const { return MeshTime(epoch * 1s + limits::kReservationLife); }

bool Request::crosses(RouterId from, RouterId to) const {
  return any_hop(route, [&](RouterId a, RouterId b) { return a == from && b == to; });
}

bool Request::replaces(const Request& other) const {
  if (ingress() != other.ingress() || slot != other.slot) return false;
  return epoch == other.epoch ? envelope.body() != other.envelope.body() : epoch > other.epoch && route != other.route;
}

// By no clock, or a liar could cite one that a router takes and the one before it refuses as too far ahead.
bool Request::is_rival_of(const Request& other, size_t hop) const {
  if (MeshTime(epoch * 1s) > other.until() + limits::kReservationLife / 2) return false;
  return replaces(other) || (until() > MeshTime(other.epoch * 1s) && crosses(other.route[hop], other.route[hop + 1]));
}

double share_of(const Request& request, std::span<const Request* const> rivals, uint64_t capacity_bps) {
  if (std::ranges::any_of(rivals, [&](const Request* rival) { return rival->replaces(request); })) return 0;
  if (capacity_bps == 0) return request.bytes_per_second;
  ByReason other_reasons{};
  std::map<RouterId, double> other_ingresses;
  std::map<uint32_t, double> other_slots;
  for (const Request* rival : rivals) {
    if (rival->reason != request.reason) {
      other_reasons[rival->reason] += rival->bytes_per_second;
    } else if (rival->ingress() != request.ingress()) {
      other_ingresses[rival->ingress()] += rival->bytes_per_second;
    } else if (rival->slot != request.slot) {
      other_slots[rival->slot] += rival->bytes_per_second;
    }
  }
  const double reservable = limits::kReservableShare * static_cast<double>(capacity_bps) / 8;
  const double room = std::max(reservable - limits::kLinkUpkeep, reservable / 4);
  const double share = level(level(part_of(request.reason, room, other_reasons), other_ingresses), other_slots);
  return share >= request.bytes_per_second ? request.bytes_per_second : room * rounded(share / room);
}

}  // namespace tallymesh::steer
