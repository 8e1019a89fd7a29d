#include "control/steer/buckets.h"
#include "base/invariant.h"

namespace tallymesh::steer {

void Bucket::set_route(const routing::Topology& topology, const Route& next) {
  narrowest_bps = routing::narrowest(topology, next);
  if (next == route) return;
  route = next;
  loss = {};
  dropper.reset();
}

void Bucket::revert(const routing::Topology& topology, const Route& primary) {
  is_away = is_at_risk = has_ventured = false;
  if (primary != route) end_rest();
  set_route(topology, primary);
  if (bps > narrowest_bps) patience = 0;
}

double Bucket::pressure(Instant now) const {
  const double load = std::max(1.0, bps / narrowest_bps);
  return std::max(1 - 1 / load, loss.lasting(now) - limits::kToleratedLoss);
}

Duration Buckets::measure(Instant now) {
  const Duration elapsed = std::max<Duration>(now - std::exchange(measured_, now), 1ms);
  const double rate = std::exchange(packets_, 0) / seconds(elapsed);
  rate_ += (rate - rate_) * seconds(elapsed) / seconds(elapsed + limits::kRecentTime);
  bps_ = 0;
  for (Bucket& bucket : buckets_) {
    const double bps = 8 * static_cast<double>(std::exchange(bucket.bytes, 0)) / seconds(elapsed);
    if (bps > 0) bucket.last_used = now;
    if (now - bucket.last_used > limits::kPriceLife) {
      bucket.bps = 0;
      bucket.samples = 0;
      continue;
    }
    const double weight = std::max(1.0 / ++bucket.samples, seconds(elapsed) / seconds(elapsed + limits::kRecentTime));
    bucket.bps += weight * (bps - bucket.bps);
    bps_ += bucket.bps;
  }
  return elapsed;
}

void Buckets::divide() {
  INVARIANT(can_divide());
  for (Bucket& bucket : buckets_) {
    bucket.bps /= limits::kFanOut;
    bucket.samples = 0;
    bucket.candidate.clear();
    bucket.is_finest = buckets_.size() * limits::kFanOut >= limits::kMostBuckets;
  }
  std::vector<Bucket> parents = buckets_;
  for (Bucket& parent : parents) parent.bytes = 0;  // those are measured once, with the first part
  while (buckets_.size() < limits::kFanOut * parents.size()) buckets_.insert(end(), parents.begin(), parents.end());
}

// The parts begin on its route, so nothing is put on a route that has not been probed.
void Buckets::split(Instant now, size_t index) {
  INVARIANT(!can_divide());
  Bucket& whole = buckets_[index];
  whole.bps /= limits::kMostWays;
  whole.patience = 0;
  for (size_t next = 1; next < limits::kMostWays; ++next) {
    const Bucket before = std::exchange(part(index, next), whole);
    part(index, next).bytes = before.bytes;
    part(index, next).bps += before.bps;
    part(index, next).is_split = before.is_split;
    part(index, next).join_wait = before.join_wait;
  }
  whole.is_split = true;
  whole.join_wait = whole.was_split(now) ? std::min(2 * whole.join_wait, limits::kDetourTime) : 2s;
  whole.join_at = now + whole.join_wait;
}

bool Buckets::shares_parts(size_t index) const {
  for (size_t next = 1; next < limits::kMostWays; ++next) {
    if (part(index, next).is_split || part(index, size() - next).is_split) return true;
  }
  return false;
}

void Buckets::join(size_t index) {
  const double bps = flow_bps(index);
  for (size_t next = 0; next < limits::kMostWays; ++next) part(index, next).bps -= bps / limits::kMostWays;
  buckets_[index].bps += bps;
  buckets_[index].is_split = false;
}

// A part's bucket may hold other flows too.
double Buckets::flow_bps(size_t index) const {
  double least = buckets_[index].bps;
  for (size_t next = 1; next < limits::kMostWays; ++next) least = std::min(least, part(index, next).bps);
  return limits::kMostWays * least;
}

double Buckets::flow_bps_off(size_t index, RouterId from, RouterId to) const {
  double parts = 0;
  for (size_t next = 0; next < limits::kMostWays; ++next) parts += !crosses(part(index, next).route, from, to);
  return flow_bps(index) * parts / limits::kMostWays;
}

std::array<Prices::Part, limits::kMostWays> Buckets::parts_of(size_t index) const {
  std::array<Prices::Part, limits::kMostWays> parts{};
  for (size_t next = 0; next < parts.size(); ++next) parts[next] = {&part(index, next).route, part(index, next).bps};
  return parts;
}

bool Buckets::is_part(size_t index) const {
  for (size_t back = 0; back < limits::kMostWays; ++back) {
    const Bucket& whole = part(index, size() - back);
    if (whole.is_split && buckets_[index].bps <= 2 * whole.bps) return true;
  }
  return false;
}

bool Buckets::try_to_join(Instant now, size_t index, double small_bps) {
  Bucket& whole = buckets_[index];
  double bps = 0;
  bool is_settled = true;
  for (size_t next = 0; next < limits::kMostWays; ++next) {
    const Bucket& other = part(index, next);
    bps += other.bps;
    is_settled &= other.route == whole.route && other.loss.recent(now) < limits::kToleratedLoss;
  }
  if (is_settled || bps <= small_bps) whole.is_split = false;
  return !whole.is_split;
}

}  // namespace tallymesh::steer
