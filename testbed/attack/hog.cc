#include "attack/hog.h"

#include <algorithm>

namespace tallymesh::attack {
namespace {

constexpr size_t kTours = 100;  // for each neighbour: enough for every name to have a share of every queue
constexpr int kAttemptsAtALongTour = 8;
constexpr double kLoad = 1.4;                // of a link's capacity: about what a neighbour puts up with
constexpr double kHogBytesPerSecond = 50e3;  // where there is no capacity to fill
constexpr Duration kLongestPause = 100ms;

}  // namespace

void Hog::on_poll(Scene& scene) {
  const Duration elapsed = std::min(scene.now - polled_.value_or(scene.now), kLongestPause);
  polled_ = scene.now;
  if (turn_.due(scene.now)) {
    kind_ = kind_ == Kind::kAnyName ? Kind::kRealName : kind_ == Kind::kRealName ? Kind::kOwnName : Kind::kAnyName;
    outlets_.clear();
  }
  for (const RouterId neighbor : scene.correct_neighbors()) {
    Outlet& outlet = outlets_[neighbor];
    if (outlet.tours.size() < kTours) outlet.tours.emplace_back(scene, plan_tour(scene, neighbor));
    const double capacity = atlas_.bytes_per_second(scene, scene.gang.self(), neighbor);
    outlet.owed_bytes += seconds(elapsed) * (capacity > 0 ? kLoad * capacity : kHogBytesPerSecond);
    for (Barrage barrage(scene, neighbor); outlet.owed_bytes > 0;) {
      const Buffer frame = outlet.tours[scene.dice.below(outlet.tours.size())].next(scene, kLargeJunk);
      outlet.owed_bytes -= static_cast<double>(frame.size());
      barrage.add(frame);
    }
  }
}

Route Hog::plan_tour(Scene& scene, RouterId neighbor) {
  Route longest;
  for (int attempt = 0; attempt < kAttemptsAtALongTour; ++attempt) {
    Route route = lead_in(scene, neighbor);
    atlas_.extend(scene, route, wire::kMaxRoute - 1);
    if (route.size() > longest.size()) longest = route;
  }
  if (kind_ == Kind::kAnyName) longest.push_back(kNowhere);
  return longest;
}

// From the ingress that the junk names, as far as the neighbour.
Route Hog::lead_in(Scene& scene, RouterId neighbor) {
  Route route{neighbor, scene.gang.self()};
  if (kind_ != Kind::kOwnName) atlas_.extend(scene, route, 3 + scene.dice.below(kind_ == Kind::kAnyName ? 12 : 4));
  if (kind_ == Kind::kAnyName && route.size() > 3) route.erase(route.begin() + 2, route.end() - 1);
  std::ranges::reverse(route);
  return route;
}

}  // namespace tallymesh::attack
