#include "control/steer/stretches.h"

namespace tallymesh::steer {
namespace {

constexpr std::array kOdds{1.0, 0.6, 0.4};  // by place

}  // namespace

Stretch::Stretch(const audit::Incident& incident) : latest(incident) {
  latest.why = {};
  const Route& route = incident.route;
  const bool is_all = route.size() == 2 || incident.suspects.empty();
  for (size_t at = 1; at <= suspectable(route).size(); ++at) {
    if (is_all || std::ranges::count(incident.suspects, route[at]) > 0) {
      const bool is_at_the_link = !incident.hop || at == *incident.hop || at == *incident.hop + 1;
      routers.emplace_back(route[at], is_at_the_link ? Place::kAtTheLink : Place::kNear);
    } else if (incident.hop && at < *incident.hop) {
      routers.emplace_back(route[at], Place::kEarlier);
    }
  }
}

bool Stretch::has(RouterId router) const {
  return std::ranges::any_of(routers,
                             [&](const auto& one) { return one.first == router && one.second != Place::kEarlier; });
}

bool Stretch::spoils(const Route& route) const {
  return std::ranges::all_of(routers, [&](const auto& one) {
    return one.second == Place::kEarlier ||
           (one.first == route.back() ? route.size() == 2 : std::ranges::count(route, one.first) > 0);
  });
}

// The greedy cover of a set.
Guess explain(std::vector<Stretch> stretches, const std::function<bool(const Guess&)>& leaves_a_way) {
  Guess guess;
  if (stretches.empty() || !leaves_a_way(guess)) return guess;
  while (true) {
    // Of equals, the first is in the latest stretch, and furthest on: a trace ends before a router that keeps silent.
    std::vector<std::pair<RouterId, double>> odds;
    for (const Stretch& stretch : stretches) {
      for (auto one = stretch.routers.rbegin(); one != stretch.routers.rend(); ++one) {
        auto known = std::ranges::find(odds, one->first, &std::pair<RouterId, double>::first);
        if (known == odds.end()) known = odds.emplace(known, one->first, 0);
        known->second += stretch.weight * kOdds.at(static_cast<size_t>(one->second));
      }
    }
    if (odds.empty()) return guess;
    const RouterId likeliest = std::ranges::max(odds, {}, &std::pair<RouterId, double>::second).first;
    const auto is_it = [&](const auto& one) { return one.first == likeliest; };
    guess.insert(likeliest);
    if (leaves_a_way(guess)) {
      std::erase_if(stretches, [&](const Stretch& stretch) { return std::ranges::any_of(stretch.routers, is_it); });
    } else {
      guess.erase(likeliest);
      for (Stretch& stretch : stretches) std::erase_if(stretch.routers, is_it);
    }
  }
}

}  // namespace tallymesh::steer
