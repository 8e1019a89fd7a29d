#include "link/strain.h"

#include <utility>

namespace tallymesh::link {
namespace {

constexpr Duration kResponseTime = 1s;  // from everything to nothing, or back
// With what is in hand, this lets two pauses cost nothing, however long they are.
constexpr Duration kLongestCounted = 200ms;

}  // namespace

void Strain::on_poll(Heard heard, size_t f, uint64_t packets_offered) {
  const Duration lag = std::min(clock_.now() - std::exchange(polled_, clock_.now()), kLongestCounted);
  // Each settles where half of the time passes in waits that are longer than its limit.
  const auto follow = [&](double& level, Duration limit) {
    level = std::clamp(level + seconds(lag > limit ? -lag : lag) / seconds(kResponseTime), 0.0, kMostInHand);
  };
  follow(ease_, limits::kEasyLag);
  // A lag while no customer sent anything, as in a cold start, is no reason to turn their first packets away.
  follow(share_, std::exchange(offered_, packets_offered) == packets_offered ? Duration::max() : limits::kBearableLag);

  // Hearsay is acted on but not passed on, or an overload would keep itself alive.
  const bool lags = ease_ < 1;
  if (lags) lagged_at_ = clock_.now();
  load_ = lags ? wire::Load::kLagging : heard.lagging > f ? wire::Load::kSeesOverload : wire::Load::kEasy;
  // With few neighbours left it cannot hear of more than f, but its own lag is no lie.
  const bool is_unanimous = lags && heard.strained > 0 && heard.easy == 0;
  if (heard.strained + lags > f || is_unanimous) overloaded_at_ = clock_.now();
}

}  // namespace tallymesh::link
