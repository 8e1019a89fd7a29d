#include "steer/prices.h"

#include <cmath>

#include "steer/limits.h"

namespace tallymesh::steer {
namespace {

using Fate = tally::Outcome::Fate;

// Of a link that notes nothing.
constexpr double kQuietLoad = limits::kNotedLoad / 2;

double faded(Duration age) { return std::exp2(-seconds(age) / seconds(limits::kSteeringMemory)); }

}  // namespace

void LossRate::add(Instant now, double sent, double lost) {
  const double kept = faded(now - std::exchange(added_, now));
  sent_ = static_cast<float>(sent_ * kept + sent);
  lost_ = static_cast<float>(lost_ * kept + lost);
}

double LossRate::at(Instant now) const {
  if (lost_ == 0) return 0;
  const double kept = faded(now - added_);
  return lost_ * kept / (sent_ * kept + limits::kPriorPackets);
}

// Convex, so that several links with a little room are cheaper than one with none.
double price_of_load(double load) {
  if (load <= limits::kNotedLoad) return 0;
  const double filled = std::min(1.0, (load - limits::kNotedLoad) / (limits::kFullLoad - limits::kNotedLoad));
  return filled * filled + std::max(0.0, 1 - 1 / load);
}

double price_of_loss(double loss) { return std::min(1.0, loss / limits::kFullLoss) + loss; }

const Prices::Link* Prices::find(Hop hop) const {
  const auto found = links_.find(hop);
  return found != links_.end() && clock_.now() - found->second.heard < limits::kPriceLife ? &found->second : nullptr;
}

Prices::Link& Prices::enter(Hop hop) {
  if (!find(hop)) links_[hop] = {.load = kQuietLoad};
  Link& link = links_[hop];
  link.heard = clock_.now();
  return link;
}

void Prices::on_report(const Route& route, std::span<const wire::Note> notes) {
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const Hop hop{route[at], route[at + 1]};
    const auto note = std::ranges::find(notes, at, &wire::Note::position);
    if (note != notes.end() && note->load > 0) {
      enter(hop).load = note->load;
    } else if (const auto known = links_.find(hop); known != links_.end()) {
      known->second.load = kQuietLoad;
    }
  }
}

// A loss that no queue owns up to, or a congestion mark, could be anywhere, so it counts against every link of the
// route.
void Prices::on_outcomes(const Route& route, std::span<const tally::Outcome> outcomes) {
  size_t anywhere = 0;
  std::array<size_t, wire::kMaxRoute> dropped{};
  for (const tally::Outcome& outcome : outcomes) {
    anywhere += outcome.fate == Fate::kLost || outcome.fate == Fate::kMarked;
    if (outcome.fate == Fate::kCongestion) ++dropped[outcome.dropped_at];
  }
  size_t offered = outcomes.size();
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const Hop hop{route[at], route[at + 1]};
    const size_t lost = dropped[at] + anywhere;
    if (lost > 0) enter(hop);
    if (find(hop)) links_[hop].loss.add(clock_.now(), static_cast<double>(offered), static_cast<double>(lost));
    offered -= dropped[at];
  }
}

void Prices::on_move(const Route& from, const Route& to, double bps) {
  add_load(to, bps);
  add_load(from, -bps);
}

void Prices::add_load(const Route& route, double bps) {
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const routing::Edge* edge = topology_.edge(route[at], route[at + 1]);
    if (edge && edge->capacity_bps > 0) enter({route[at], edge->to}).load += bps / edge->capacity_bps;
  }
}

void Prices::forget_stale() {
  links_.erase_if([&](const auto& entry) { return clock_.now() - entry.second.heard >= limits::kPriceLife; });
}

double Prices::load_with(const Link* link, RouterId from, const routing::Edge& edge, double bps,
                         const Route& current) const {
  if (edge.capacity_bps == 0) return 0;
  const double own = bps / edge.capacity_bps;
  const double load = link ? link->load : kQuietLoad;
  if (load + own <= limits::kNotedLoad) return load;
  const bool is_counted = any_hop(current, [&](RouterId a, RouterId b) { return a == from && b == edge.to; });
  return is_counted ? std::max(load, own) : load + own;
}

double Prices::of(RouterId from, const routing::Edge& edge, double bps, const Route& current) const {
  const Link* link = find({from, edge.to});
  const double by_load = price_of_load(load_with(link, from, edge, bps, current));
  return link ? std::max(by_load, price_of_loss(link->loss.at(clock_.now()))) : by_load;
}

double Prices::of(const Route& route, double bps, const Route& current) const {
  double sum = 0;
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    if (const routing::Edge* edge = topology_.edge(route[at], route[at + 1])) sum += of(route[at], *edge, bps, current);
  }
  return sum;
}

double Prices::peak_load(const Route& route, double bps, const Route& current) const {
  double peak = 0;
  for (size_t at = 0; at + 1 < route.size(); ++at) {
    const routing::Edge* edge = topology_.edge(route[at], route[at + 1]);
    if (edge) peak = std::max(peak, load_with(find({route[at], edge->to}), route[at], *edge, bps, current));
  }
  return peak;
}

bool Prices::is_congested(LinkId link) const {
  return std::ranges::any_of(std::array{find(link), find({link.second, link.first})}, [&](const Link* known) {
    return known && known->load > limits::kNotedLoad && (known->load > 1 || known->loss.at(clock_.now()) > 0);
  });
}

}  // namespace tallymesh::steer
