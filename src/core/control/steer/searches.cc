// The part of Steering that spends the time for searches: see RouteTable::has_time. On a large map they would keep
// packets waiting, so a round may go on in the next polls.
#include "control/steer/steering.h"

namespace tallymesh::steer {

// A storm changes the table ten times a second, and a large ingress sends to every egress. What has nothing to leave
// can wait to learn of a shorter way.
bool Steering::put_off(RouterId egress, Destination& destination) {
  const auto works = [&](const Route& route) {
    return routing::is_up(table_.topology(), route) && table_.common().of(route) == 0;
  };
  const std::vector<Route>& primaries = destination.primaries.all();
  const auto is_content = [&](const Bucket& one) {
    return std::ranges::count(primaries, one.route) > 0 || works(one.route);
  };
  if (table_.has_time() || primaries.empty() || !std::ranges::all_of(primaries, works) ||
      !std::ranges::all_of(destination.buckets, is_content))
    return false;
  if (!std::exchange(destination.is_overdue, true)) overdue_.push_back(egress);
  return true;
}

void Steering::check_overdue_routes() {
  for (; !overdue_.empty() && table_.has_time(); overdue_.pop_front()) {
    Destination& known = destinations_[number(overdue_.front())];
    if (known.is_overdue) leave_worse_routes(overdue_.front(), known);
  }
}

// Those that lose most go first. The rest stay impatient until their turn comes.
void Steering::begin_relief(std::vector<Look>& looks) {
  std::ranges::stable_sort(looks, std::greater(), &Look::worth);
  looks_.assign(looks.begin(), looks.end());
  if (!looks.empty()) planner_.begin_round(bucket_of(looks[looks.size() / 2]).bps);
}

// With as much of the round as one poll has time for. Adds to the routes to probe.
std::vector<Route> Steering::go_on(std::vector<Route> probes) {
  if (!looks_.empty()) {
    for (; !looks_.empty() && table_.has_time(); looks_.pop_front()) {
      if (static_cast<double>(probes.size() + 1) <= probes_allowed_) look(looks_.front(), probes);
    }
    probes_allowed_ -= static_cast<double>(probes.size());
  }
  if (table_.has_time() && std::exchange(is_shunning_due_, false)) shun(probes);
  check_overdue_routes();
  return probes;
}

// Each bucket at a time of its own, since every ingress hears the news at once. Those that have waited longest go
// first. One whose probe finds no room goes on to the next way, while the prices still say which links to leave out.
void Steering::shun(std::vector<Route>& probes) {
  const Instant now = clock_.now();
  const auto draw_time = [&] { return now + std::chrono::round<Duration>(draw_patience() * limits::kPriceLife); };
  std::vector<Bucket*> due;
  for (Destination& known : destinations_) {
    for (Bucket& bucket : known.buckets) {
      if (!shunned_.drives_off(bucket.route)) {
        bucket.leave_at.reset();
      } else if (!bucket.leave_at) {
        bucket.leave_at = draw_time();
      } else if (*bucket.leave_at <= now && bucket.bps > 0 && !is_probing(bucket)) {
        due.push_back(&bucket);
      }
    }
  }
  std::ranges::stable_sort(due, {}, &Bucket::leave_at);
  planner_.begin_shunning();
  const size_t most = probes.size() + limits::kShunningProbes;
  for (Bucket* bucket : due) {
    if (probes.size() == most) return;
    const std::optional<Route> way = planner_.way_out(*bucket);
    if (!way) continue;
    bucket->leave_at = way->empty() ? draw_time() : now;
    if (!way->empty()) probe(*bucket, *way, probes);
  }
}

}  // namespace tallymesh::steer
