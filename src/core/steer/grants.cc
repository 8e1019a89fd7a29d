#include "steer/grants.h"

#include "base/limits.h"
#include "routing/paths.h"
#include "wire/signed.h"

namespace tallymesh::steer {
namespace {

// What a packet uses up, in seconds. With a second at most, no debt outlives the reservation that made it.
double time_for(size_t frame_bytes, double rate) { return std::min(1.0, static_cast<double>(frame_bytes) / rate); }

Duration hops(size_t count) { return static_cast<int>(count) * limits::kGrantHop; }

// A signer can choose how its signatures begin, and anyone can spoil their end, so the name covers every byte.
std::string name_of(const pb::Signed& request) {
  if (request.body().empty()) return request.signature();
  return std::string(as_text(crypto::sha256(as_bytes(request.body() + request.signature()))).substr(0, 12));
}

// Then no packet that it covers can still be on its way.
bool is_over(MeshTime until, MeshTime now) { return now > until + limits::kLifetime; }

}  // namespace

double Grants::Reservation::rate_at(MeshTime stamped) const {
  double rate = 0;
  for (const Held& one : held) rate = stamped < one.request.until() ? std::max(rate, one.admitted) : rate;
  return rate;
}

bool Grants::admits(const wire::Packet& packet) {
  const auto found = reservations_.find(packet.stamp.route.copy());
  if (found == reservations_.end()) return false;
  const MeshTime stamped = wire::nearest(packet.stamp.time, context_.clock.mesh());
  const double rate = found->second.rate_at(stamped);
  const double due = std::max(found->second.due, seconds(stamped.time_since_epoch()));
  if (rate == 0 || due > seconds(stamped.time_since_epoch() + limits::kReservedBurst)) return false;
  const double time = time_for(packet.bytes.size(), rate);
  found->second.due = due + time;
  found->second.sent_by = std::max(found->second.sent_by, seconds(context_.clock.now().time_since_epoch())) + time;
  return true;
}

bool Grants::is_bunched(const wire::Packet& packet) const {
  const Instant limit = context_.clock.now() + limits::kLifetime / 2;
  return reservations_.at(packet.stamp.route.copy()).sent_by > seconds(limit.time_since_epoch());
}

bool Grants::has_room(const Route& route, size_t payload_bytes, Duration ahead) const {
  const auto found = reservations_.find(route);
  const MeshTime now = context_.clock.mesh();
  const double rate = found == reservations_.end() ? 0 : found->second.rate_at(now);
  if (rate == 0) return false;
  const double lead = std::max(0.0, found->second.due - seconds(now.time_since_epoch()));
  // It may go as two halves, and the second must be admitted too.
  return lead < seconds(ahead) && lead + time_for(payload_bytes, 2 * rate) < seconds(limits::kReservedBurst * 7 / 8);
}

bool Grants::is_cut(const Route& route) const {
  const auto found = reservations_.find(route);
  return found != reservations_.end() && found->second.held.back().cause.rivals_size() > 0;
}

// Each request is cited against many others, so it is verified once, and crosses each link once.
const Request* Grants::recall(const pb::Signed& envelope) {
  const auto known = verified_.find(name_of(envelope));
  if (known != verified_.end()) {
    return envelope.body().empty() || envelope.body() == known->second.envelope.body() ? &known->second : nullptr;
  }
  auto request = Request::read(envelope);
  const wire::Certificate* signer = request ? context_.topology.certificate(request->ingress()) : nullptr;
  if (!signer || request->until() > context_.clock.mesh() + 3 * limits::kReservationLife ||
      !wire::is_signed_by(envelope, *pb::Request::descriptor(), signer->key)) {
    return nullptr;
  }
  return &verified_.try_emplace(name_of(envelope), std::move(*request)).first->second;
}

void Grants::on_request(RouterId from, const pb::Signed& envelope) {
  const auto request = Request::read(envelope);
  if (!request) return context_.counters.count(Reject::kMalformed);
  const Route& route = request->route;
  const size_t position = std::ranges::find(route, context_.self.id()) - route.begin();
  if (position == route.size() || route[position == 0 ? 0 : position - 1] != from ||
      context_.refusal_of(route) == Drop::kBadRoute) {
    return context_.counters.count(Reject::kOffRoute);
  }
  const MeshTime now = context_.clock.mesh();
  if (is_over(request->until(), now) || MeshTime(request->epoch * 1s) > now + limits::kLifetime + hops(position)) {
    return context_.counters.count(Reject::kOutOfWindow);
  }
  Held fresh{*request, context_.clock.now(), request->bytes_per_second};
  if (position + 1 == route.size()) return tell(fresh, position);  // the egress has nothing to share or to police
  for (auto& [other_route, other] : reservations_) {
    for (Held& held : other.held) {
      if (held.request.envelope.body() == envelope.body()) return held.told ? tell(held, position) : void();
      if (!held.request.replaces(*request)) continue;
      lower(fresh, position, std::array{&std::as_const(held.request)});
      return tell(fresh, position);
    }
  }
  if (!recall(envelope)) return context_.counters.count(Reject::kBadSignature);
  for (auto& [other_route, other] : reservations_) {
    for (Held& held : other.held) {
      if (request->replaces(held.request)) lower(held, other.position, std::array{&*request});
    }
  }
  if (const wire::Certificate* signer = context_.topology.certificate(route[0])) fresh.generation = signer->generation;
  Reservation& reservation = reservations_.try_emplace(route, Reservation{position}).first->second;
  pass_on(reservation, reservation.held.emplace_back(std::move(fresh)));
  to_share_.insert(reservation.next());
}

void Grants::on_grant(RouterId from, const pb::Grant& grant) {
  std::vector<const Request*> rivals;
  // All are recalled even if one is false, as the neighbour will cite them by name from now on.
  for (const pb::Signed& envelope : grant.rivals()) rivals.push_back(recall(envelope));
  if (std::ranges::count(rivals, nullptr) > 0) return context_.counters.count(Reject::kBadSignature);
  const auto request = Request::read(grant.request());
  const auto found = request ? reservations_.find(request->route) : reservations_.end();
  if (found == reservations_.end() || found->second.next() != from) return context_.counters.count(Reject::kUnexpected);
  const auto is_it = [&](const Held& one) { return one.request.envelope.body() == request->envelope.body(); };
  const auto held = std::ranges::find_if(found->second.held, is_it);
  if (held == found->second.held.end()) return context_.counters.count(Reject::kUnexpected);
  std::set<Request::Place> places;
  const auto counts = [&](const Request* one) {
    return one->is_rival_of(*request, grant.hop()) && places.insert(one->place()).second;
  };
  if (grant.hop() >= request->route.size() - 1 || !std::ranges::all_of(rivals, counts)) {
    return context_.counters.count(Reject::kMalformed);
  }
  lower(*held, grant.hop(), rivals);
  held->is_answered = true;
}

void Grants::lower(Held& held, size_t hop, std::span<const Request* const> rivals) const {
  const Route& route = held.request.route;
  const double share =
      share_of(held.request, rivals, routing::capacity_of(context_.topology, route[hop], route[hop + 1]));
  if (share >= held.owed) return;
  held.owed = share;
  held.cause.set_hop(hop);
  held.cause.clear_rivals();
  for (const Request* rival : rivals) *held.cause.add_rivals() = rival->envelope;
}

// A rival about to expire is left out, as it could not be cited against a request from a clock that is ahead.
// So is one whose key a pardon has replaced, which others could not verify.
void Grants::share_link(RouterId next) {
  const MeshTime soon = context_.clock.mesh() + limits::kLifetime + hops(limits::kLongestReservedRoute);
  std::map<Request::Place, const Request*> largest;
  for (const auto& [route, reservation] : reservations_) {
    for (const Held& held : reservation.held) {
      if (reservation.next() != next || held.owed == 0 || held.request.until() <= soon) continue;
      const wire::Certificate* signer = context_.topology.certificate(held.request.ingress());
      if (!signer || signer->generation != held.generation) continue;
      const Request*& rival = largest[held.request.place()];
      if (!rival || rival->bytes_per_second < held.request.bytes_per_second) rival = &held.request;
    }
  }
  std::vector<const Request*> rivals;
  rivals.reserve(largest.size());
  for (const auto& [place, rival] : largest) rivals.push_back(rival);
  for (auto& [route, reservation] : reservations_) {
    for (Held& held : reservation.held) {
      if (reservation.next() == next && held.owed > 0) lower(held, reservation.position, rivals);
    }
  }
}

void Grants::poll() {
  for (const RouterId next : std::exchange(to_share_, {})) share_link(next);
  for (auto& [route, reservation] : reservations_) {
    for (Held& held : reservation.held) tend(reservation, held);
  }
  if (!sweeps_.due(context_.clock.now())) return;
  const MeshTime now = context_.clock.mesh();
  // A rival is cited for as long as the request that it was cited against lives.
  const MeshTime earlier = now - limits::kReservationLife;
  std::erase_if(verified_, [&](const auto& entry) { return is_over(entry.second.until(), earlier); });
  std::erase_if(cited_, [&](const auto& entry) { return now > entry.second; });
  for (auto& [route, reservation] : reservations_) {
    std::erase_if(reservation.held, [&](const Held& held) { return is_over(held.request.until(), now); });
    for (const Held& held : reservation.held) {
      if (!held.is_answered) pass_on(reservation, held);  // it may not have known the ingress yet
    }
  }
  std::erase_if(reservations_, [](const auto& entry) { return entry.second.held.empty(); });
}

// A cut waits longer, and silence less long, the further a router is from the ingress.
void Grants::tend(Reservation& reservation, Held& held) {
  const Instant now = context_.clock.now();
  if (held.told ? held.owed < *held.told : held.owed == 0 || can_begin(reservation, held)) {
    held.cuts.emplace_back(held.told ? now + hops(reservation.position) : now, held.owed);
    held.told = held.owed;
    tell(held, reservation.position);
  }
  for (; !held.cuts.empty() && held.cuts.front().first <= now; held.cuts.erase(held.cuts.begin())) {
    held.admitted = held.cuts.front().second;
  }
}

// Once the next router has answered, and there is room: at once, or when the cuts that it caused have been made.
bool Grants::can_begin(const Reservation& reservation, const Held& held) const {
  const Duration overdue = context_.clock.now() - held.heard - hops(limits::kLongestReservedRoute);
  if (!held.is_answered) return overdue >= hops(held.request.route.size() - reservation.position);
  double booked = held.owed;
  for (const auto& [route, other] : reservations_) {
    if (&other != &reservation && other.next() == reservation.next()) booked += other.rate_at(context_.clock.mesh());
  }
  const uint64_t capacity = routing::capacity_of(context_.topology, context_.self.id(), reservation.next());
  return capacity == 0 || 8 * booked <= static_cast<double>(capacity) || overdue >= 0s;
}

void Grants::on_session_opened(RouterId neighbor) {
  std::erase_if(cited_, [&](const auto& entry) { return entry.first.first == neighbor; });
}

void Grants::forget(RouterId ingress) {
  std::erase_if(reservations_, [&](const auto& entry) { return entry.first.front() == ingress; });
}

void Grants::clear() {
  reservations_.clear();
  verified_.clear();
  cited_.clear();
}

void Grants::on_link_up(RouterId neighbor) {
  for (auto& [route, reservation] : reservations_) {
    for (Held& held : reservation.held) {
      if (reservation.next() != neighbor) continue;
      held.is_answered = false;
      pass_on(reservation, held);
    }
  }
}

void Grants::pass_on(const Reservation& reservation, const Held& held) {
  if (held.owed == 0) return;
  pb::Control message;
  *message.mutable_request() = held.request.envelope;
  context_.links.send(reservation.next(), message);
}

void Grants::tell(const Held& held, size_t position) {
  if (position == 0) return;
  pb::Control message;
  *message.mutable_grant() = held.cause;
  message.mutable_grant()->mutable_request()->set_body(held.request.envelope.body());
  const RouterId to = held.request.route[position - 1];
  for (pb::Signed& rival : *message.mutable_grant()->mutable_rivals()) {
    if (cited_.try_emplace({to, name_of(rival)}, context_.clock.mesh() + limits::kReservationLife / 2).second) continue;
    rival.set_signature(name_of(rival));
    rival.clear_body();
  }
  if (!context_.links.send(to, message)) on_session_opened(to);
}

std::vector<const Grants::Held*> Grants::all() const {
  std::vector<const Held*> all;
  for (const auto& [route, reservation] : reservations_) {
    const auto is_granted = [&](const Held& held) { return held.admitted > 0; };
    const auto last = std::find_if(reservation.held.rbegin(), reservation.held.rend(), is_granted);
    if (last != reservation.held.rend()) all.push_back(&*last);
  }
  return all;
}

}  // namespace tallymesh::steer
