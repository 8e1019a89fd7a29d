#include "control/steer/prices.h"

#include <cmath>
#include <map>

#include "base/pacing.h"

namespace tallymesh::steer {
namespace {

using Fate = count::Outcome::Fate;

// Of a link that notes nothing.
constexpr wire::OfferedLoad kQuiet{limits::kNotedLoad / 2, limits::kNotedLoad / 2};

// Up to this load a link costs nothing, so that a detour is filled before the next one is opened.
constexpr double kFreeLoad = 0.85;

}  // namespace

void LossRate::add(Instant now, double sent, double lost) {
  const Duration age = now - std::exchange(added_, now);
  recent_.add(age, limits::kRecentTime, sent, lost);
  usual_.add(age, limits::kLastingTime, sent, lost);
}

void LossRate::Sums::add(Duration age, Duration half_life, double more_sent, double more_lost) {
  const double kept = faded(age, half_life);
  sent = static_cast<float>(sent * kept + more_sent);
  lost = static_cast<float>(lost * kept + more_lost);
}

double LossRate::Sums::rate(Duration age, Duration half_life, float ignored) const {
  const float counted = std::min(lost, sent) - ignored;
  if (counted <= 0) return 0;
  const double kept = faded(age, half_life);
  return counted * kept / (sent * kept + limits::kFewPackets);
}

double LossRate::sent(Instant now) const { return usual_.sent * faded(now - added_, limits::kLastingTime); }

// Convex, so that several links with a little room are cheaper than one with none.
double Prices::price_of(double load, double shortfall) const {
  if (load <= kFreeLoad && shortfall == 0) return 0;
  const double filled = std::max(0.0, load - kFreeLoad) / (limits::kFullLoad - kFreeLoad);
  const double delivered = (1 - shortfall) / std::max(1.0, load);
  return std::min(1.0, std::max(filled * filled, shortfall / limits::kFullLoss)) -
         limits::kFairness * std::log(delivered);
}

const Prices::Link* Prices::find(Hop hop) const {
  if (number(hop.first) >= links_.size()) return nullptr;
  const std::vector<Link>& links = links_[number(hop.first)];
  const auto found = std::ranges::find(links, hop.second, &Link::to);
  return found != links.end() ? &*found : nullptr;
}

const Prices::Link* Prices::find_known(Hop hop) const {
  const Link* link = find(hop);
  return link && clock_.now() < link->known_until ? link : nullptr;
}

Prices::Link& Prices::entry(Hop hop) {
  if (number(hop.first) >= links_.size()) links_.resize(number(hop.first) + 1);
  std::vector<Link>& links = links_[number(hop.first)];
  const auto found = std::ranges::find(links, hop.second, &Link::to);
  return found != links.end() ? *found : links.emplace_back(Link{hop.second});
}

Prices::Link& Prices::learn(Hop hop) {
  Link& link = entry(hop);
  if (clock_.now() >= link.known_until) link = {.to = link.to, .used_until = link.used_until, .load = kQuiet};
  link.known_until = clock_.now() + limits::kPriceLife;
  return link;
}

void Prices::on_report(const Route& route, std::span<const wire::Note> notes) {
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const Hop hop{route[at], route[at + 1]};
    const auto note = std::ranges::find(notes, at, &wire::Note::position);
    const bool is_busy = note != notes.end() && note->load.most() > 0;
    Link& link = is_busy ? learn(hop) : entry(hop);
    link.load = is_busy ? note->load : kQuiet;
    link.used_until = clock_.now() + limits::kRunIdle;
  }
}

// A loss that no queue owns up to could be anywhere, so it counts against every link of the route. Congestion marks
// count only for their bucket: the load notes say where they were made.
void Prices::on_outcomes(const Route& route, std::span<const count::Outcome> outcomes) {
  size_t anywhere = 0;
  absl::InlinedVector<uint32_t, 32> dropped(route.size());
  for (const count::Outcome& outcome : outcomes) {
    anywhere += outcome.fate == Fate::kLost;
    if (outcome.fate == Fate::kCongestion) ++dropped[outcome.dropped_at];
  }
  size_t offered = outcomes.size();
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const Hop hop{route[at], route[at + 1]};
    const size_t lost = dropped[at] + anywhere;
    if (lost > 0) learn(hop);
    if (find_known(hop)) {
      Link& link = entry(hop);
      const double expected = static_cast<double>(offered) / std::max(1.0, link.load.most());
      link.shortfall.add(clock_.now(), expected, expected - static_cast<double>(offered) + static_cast<double>(lost));
    }
    offered -= dropped[at];
  }
}

void Prices::on_probe(const Route& from, const Route& to, double bps) { add_load(to, from, bps); }

void Prices::on_move(const Route& from, const Route& to, double bps) {
  add_load(to, from, bps);
  add_load(from, to, -bps);
}

void Prices::add_load(const Route& route, const Route& except, double bps) {
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const routing::Edge* edge = topology_.edge(route[at], route[at + 1]);
    if (!edge || edge->capacity_bps == 0 || crosses(except, route[at], edge->to)) continue;
    wire::OfferedLoad& load = learn({route[at], edge->to}).load;
    load.recent += bps / edge->capacity_bps;
    load.usual += bps / edge->capacity_bps;
  }
}

void Prices::on_silence(const Route& probed, const Route& current) {
  for (size_t at = 0; at + 1 < probed.size(); ++at) {
    if (!crosses(current, probed[at], probed[at + 1]))
      learn({probed[at], probed[at + 1]}).silent_until = clock_.now() + limits::kPriceLife;
  }
}

void Prices::on_parts(std::span<const Part> parts) {
  std::map<Hop, double> offered;
  for (const auto& [route, bps] : parts) {
    for (size_t at = 1; at < route->size(); ++at) offered[{(*route)[at - 1], (*route)[at]}] += bps;
  }
  for (const auto& [hop, bps] : offered) {
    const routing::Edge* edge = topology_.edge(hop.first, hop.second);
    if (!edge || edge->capacity_bps == 0 || bps * (1 - limits::kHeavyLoss) <= edge->capacity_bps) continue;
    learn(hop).parts_load += static_cast<float>(bps / edge->capacity_bps);
    overfilled_by_parts_.push_back(hop);
  }
}

void Prices::forget_parts() {
  for (const Hop& hop : std::exchange(overfilled_by_parts_, {})) entry(hop).parts_load = 0;
}

void Prices::forget_stale() {
  for (std::vector<Link>& links : links_)
    std::erase_if(links, [&](const Link& link) { return clock_.now() >= std::max(link.known_until, link.used_until); });
}

double Prices::load_with(const Link* link, const routing::Edge& edge, double bps, bool is_on_it) {
  if (edge.capacity_bps == 0) return 0;
  const double own = bps / edge.capacity_bps;
  const wire::OfferedLoad& load = link ? link->load : kQuiet;
  const double parts = link ? link->parts_load : 0;
  return is_on_it ? std::max({load.least(), own, parts}) : std::max(load.most(), parts) + own;
}

double Prices::of(RouterId from, const routing::Edge& edge, double bps, const Route& current) const {
  const Link* link = find_known({from, edge.to});
  return price_of(load_with(link, edge, bps, crosses(current, from, edge.to)),
                  link ? link->shortfall.lasting(clock_.now()) : 0);
}

double Prices::of(const Route& route, double bps, const Route& current) const {
  double sum = 0;
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    if (const routing::Edge* edge = topology_.edge(route[at], route[at + 1])) sum += of(route[at], *edge, bps, current);
  }
  return sum;
}

double Prices::overflow(const Route& route, double bps, const Route& current) const {
  double left = 1;
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const routing::Edge* edge = topology_.edge(route[at], route[at + 1]);
    if (!edge) continue;
    const bool is_on_it = crosses(current, route[at], edge->to);
    left /= std::max(1.0, load_with(find_known({route[at], edge->to}), *edge, left * bps, is_on_it));
  }
  return 1 - left;
}

bool Prices::has_room(RouterId from, const routing::Edge& edge, double bps, const Route& current) const {
  if (crosses(current, from, edge.to)) return true;
  const Link* link = find_known({from, edge.to});
  const Instant now = clock_.now();
  if (link && (now < link->silent_until || link->shortfall.lasting(now) > limits::kToleratedLoss)) return false;
  return load_with(link, edge, bps, false) - kQuiet.usual <= 1 - limits::kNotedLoad;
}

bool Prices::has_room(const Route& route, double bps, const Route& current) const {
  return !any_hop(route, [&](RouterId from, RouterId to) {
    const routing::Edge* edge = topology_.edge(from, to);
    return edge && !has_room(from, *edge, bps, current);
  });
}

bool Prices::is_in_use(RouterId from, RouterId to) const {
  const Link* link = find({from, to});
  return link && clock_.now() < link->used_until;
}

bool Prices::is_congested(LinkId link) const {
  return std::ranges::any_of(std::array{find_known(link), find_known({link.second, link.first})},
                             [&](const Link* known) {
                               return known && known->load.recent > limits::kNotedLoad &&
                                      (known->load.recent > 1 || known->shortfall.recent(clock_.now()) > 0);
                             });
}

}  // namespace tallymesh::steer
