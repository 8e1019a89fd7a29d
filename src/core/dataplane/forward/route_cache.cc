#include "dataplane/forward/route_cache.h"

namespace tallymesh::forward {
namespace {

constexpr double kSamplesPerSecond = 2.5 * limits::kQuickCopiesPerSecond;  // of one budget: more than any test can use

}  // namespace

RouteCache::Entry& RouteCache::entry_for(RouterId egress) {
  if (number(egress) >= entries_.size()) entries_.resize(std::max<size_t>(table_.map.size(), number(egress) + 1));
  return entries_[number(egress)];
}

// Bytes that have not been told stay with the first of the buckets into which theirs is divided.
void RouteCache::set(const boundary::SetRoutes& routes) {
  Entry& entry = entry_for(routes.egress);
  const size_t size = routes.buckets.size();
  const bool had_details = entry.mask != 0 || entry.has_claims || entry.is_timed;
  entry.has_claims = !routes.claims.empty();
  entry.is_timed = routes.until != Instant::max();
  if (size > 1 || entry.has_claims || entry.is_timed) {
    Details& details = details_[routes.egress];
    details.ways.resize(size > 1 ? size : 0);
    if (size > 1) details.ways[0].bytes += std::exchange(entry.bytes, 0);
    entry.ways = details.ways.data();
    details.claims.clear();
    for (const auto& claim : routes.claims) details.claims.push_back({claim});
    details.until = routes.until;
  } else if (had_details) {
    details_.erase(routes.egress);
  }
  entry.mask = static_cast<uint8_t>(size - 1);
  for (size_t index = 0; index < size; ++index) {
    Way& way = entry.way(index);
    way.route = routes.buckets[index].route;
    way.overhead = routes.buckets[index].overhead;
    way.is_split = routes.buckets[index].is_split;
  }
  entry.as_of = revision_;
  entry.is_asked = false;
  entry.idle_rounds = 0;
}

bool RouteCache::serves_on(RouterId egress) {
  Entry& known = entry_for(egress);
  if (known.is_asked) return known.serves_meanwhile;
  if (known.as_of == revision_ && clock_.now() < details_.at(egress).until) return true;
  known.is_asked = true;
  tell_({boundary::Miss::Of::kRoutes, egress});
  Entry& entry = entries_[number(egress)];
  if (!entry.is_asked) return true;
  entry.as_of = 0;
  entry.serves_meanwhile = entry.idle_rounds < kIdleRounds && works(entry);
  return entry.serves_meanwhile;
}

bool RouteCache::works(Entry& entry) const {
  for (size_t index = 0; index <= entry.mask; ++index) {
    const Route& route = entry.way(index).route;
    if (!routing::is_up(table_.map, route) || table_.verdicts.bars(route)) return false;
  }
  return true;
}

RouteCache::Protection RouteCache::by_claims(RouterId egress, CustomerId customer, uint32_t flow) {
  bool is_covered = false;
  bool is_rescued = false;
  for (Claim& claim : details_.find(egress)->second.claims) {
    is_rescued |= claim.whose.customer == customer && claim.rescued_until > clock_.now();
    if (!claim.whose.includes(customer, flow)) continue;
    is_covered = true;
    if (std::exchange(claim.told_in, round_) != round_) claimed_.push_back({egress, customer, flow});
  }
  return !is_covered ? Protection::kNone : is_rescued ? Protection::kRescued : Protection::kProtected;
}

const boundary::Usage& RouteCache::take_usage() {
  ++round_;
  usage_.claimed.clear();
  usage_.claimed.swap(claimed_);
  usage_.counts.clear();
  for (Entry& entry : entries_) {
    if (entry.packets == 0) {
      if (entry.idle_rounds < kIdleRounds) ++entry.idle_rounds;
      continue;
    }
    entry.idle_rounds = 0;
    const RouterId egress = wire::router_id(&entry - entries_.data());
    for (count::BucketId index = 0; index <= entry.mask; ++index) {
      if (const uint64_t bytes = std::exchange(entry.way(index).bytes, 0))
        usage_.counts.push_back({egress, index, std::exchange(entry.packets, 0), bytes});
    }
  }
  return usage_;
}

void Sampler::set(const boundary::SetSampling& sampling) {
  const TokenBucket budget(kSamplesPerSecond, kSamplesPerSecond / 10);
  rules_.clear();
  for (const auto& rule : sampling.rules) rules_.push_back({rule, {budget, budget, budget}});
}

bool Sampler::has_room(Instant now, RouterId egress, const count::Sender& sender) {
  const auto rule = std::ranges::find(rules_, egress, &Rule::egress);
  if (rule == rules_.end()) return false;
  const bool is_victims = std::ranges::count(rule->victims, sender.customer) > 0;
  return rule->budgets[is_victims ? 2 : sender.traffic_class == wire::Class::kProtected].take(now);
}

}  // namespace tallymesh::forward
