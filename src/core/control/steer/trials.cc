#include "control/steer/trials.h"

namespace tallymesh::steer {
namespace {

constexpr size_t kMostTrials = 4;                          // by one ingress at once
constexpr Duration kShortestTrial = limits::kLastingTime;  // well beyond the pause between two bursts
constexpr Duration kLongestTrial = 20s;                    // for a victim that now sends little or nothing
constexpr Duration kFirstTrialPause = 2s;                  // each trial that fails adds as much
constexpr double kMostPrimaryBps = 12e6;                   // of which a quarter is used: 250 full packets a second
constexpr double kLeastCopies = 8 / limits::kClaimedLoss;  // a dropper of 2% passes so many once in 400,000 trials

}  // namespace

// Like all that a trial asks, it doubles each time that the router is doubted again after it was cleared.
Duration Trials::Trial::longest() const {
  return is_of_primary ? limits::kLongestCopyTest : kLongestTrial * (1 << of.times_cleared);
}

void Trials::on_doubt(const Route& route, const Claims::Doubt& doubt) {
  const RouterId router = route[doubt.position];
  const auto trial = running_.find(route.back());
  if (trial != running_.end() && trial->second.of.route[trial->second.of.position] == router) running_.erase(trial);
  Doubted& known = by_egress_[route.back()][router];
  const Instant now = clock_.now();
  known = {route, doubt.position, doubt.victim, known.times_cleared, now, now + kFirstTrialPause};
}

void Trials::on_lossy_detour(const Route& detour, const std::function<double(const Route&, RouterId)>& room) {
  const RouterId egress = detour.back();
  if (!has_any(egress) || running_.size() == kMostTrials || running_.contains(egress)) return;
  const Doubted* next = nullptr;
  for (const auto& [router, one] : by_egress_.at(egress)) {
    const bool is_sooner = one.next_trial <= (next ? next->next_trial : clock_.now());
    if (is_sooner && std::ranges::count(detour, router) == 0 && room(one.route, router) > 0) next = &one;
  }
  if (next) begin(*next, room(next->route, next->route[next->position]), false);
}

// They leave half of the places to the others.
bool Trials::try_primary(const Route& primary, size_t position, double bps) {
  if (running_.size() >= kMostTrials / 2 || running_.contains(primary.back())) return false;
  begin({primary, position, {kAllCustomers}}, std::min(bps, kMostPrimaryBps), true);
  return true;
}

void Trials::begin(const Doubted& doubted, double bps, bool is_of_primary) {
  const double bytes = bps / 8;
  const auto budget = [&](double part) {
    return TokenBucket(part * bytes, part * bytes * seconds(limits::kQueueTime));
  };
  running_.emplace(doubted.route.back(), Trial{doubted, clock_.now(), {budget(0.25), budget(0.75)}, is_of_primary});
}

const Route* Trials::take_room(RouterId egress, CustomerId customer, uint32_t flow, size_t bytes) {
  const auto found = running_.find(egress);
  if (found == running_.end()) return nullptr;
  Trial& trial = found->second;
  const bool is_victim = trial.of.victim.includes(customer, flow);
  // Only a copy can end the trial, so none is spared once its time is up.
  if (!is_victim && trial.spared.contains(customer) && clock_.now() - trial.began < trial.longest()) return nullptr;
  const auto cost = static_cast<double>(bytes + wire::packet_overhead(trial.of.route.size()));
  return trial.bytes[is_victim].take(clock_.now(), cost) ? &trial.of.route : nullptr;
}

// What other queues drop says nothing of this one, but copies must not add to an overload.
std::optional<RouterId> Trials::on_copy(const Route& route, const count::Outcome& outcome) {
  const auto found = running_.find(route.back());
  if (found == running_.end() || found->second.of.route != route) return std::nullopt;
  Trial& trial = found->second;
  const size_t position = trial.of.position;
  if (outcome.fate >= count::Outcome::Fate::kCongestion) {
    const bool is_overloaded = ++trial.excess_loss > limits::kFewPackets;
    if (trial.is_of_primary || is_overloaded || outcome.fate == count::Outcome::Fate::kLost ||
        outcome.dropped_at == position)
      end(route.back(), false);
    return std::nullopt;
  }
  trial.excess_loss -= limits::kFullLoss / 2;
  const bool is_victim = trial.of.victim.includes(outcome.customer, outcome.flow);
  const double passed = ++(is_victim ? trial.passed : trial.passed_of_others[outcome.customer]);
  const int times = 1 << trial.of.times_cleared;
  const auto suffice = [&](double copies) {
    return clock_.now() - trial.began >= (copies >= times * kLeastCopies ? times * kShortestTrial : trial.longest());
  };
  if (!trial.is_of_primary && suffice(passed)) trial.spared.insert(outcome.customer);
  if (!suffice(trial.passed)) return std::nullopt;
  end(route.back(), true);
  return route[position];
}

void Trials::end(RouterId egress, bool is_cleared) {
  const Trial trial = running_.extract(egress).mapped();
  if (trial.is_of_primary) return;
  const Doubted& tried = trial.of;
  Doubted& known = by_egress_[egress].try_emplace(tried.route[tried.position], tried).first->second;
  known.times_cleared = std::min(known.times_cleared + is_cleared, limits::kMostDoublings);
  known.pause += kFirstTrialPause;
  known.next_trial = clock_.now() + known.pause;
}

void Trials::call_off(const std::function<bool(const Route&)>& is_closed) {
  std::erase_if(running_, [&](const auto& one) { return is_closed(one.second.of.route); });
}

void Trials::forget_old() {
  const Instant now = clock_.now();
  // One whose copies all go unanswered would hold its place for ever.
  for (auto next = running_.begin(); next != running_.end();) {
    const auto& [egress, trial] = *next++;
    if (now - trial.began > trial.longest() + limits::kLongestInterval) end(egress, false);
  }
  for (auto& [egress, doubted] : by_egress_)
    std::erase_if(doubted, [&](const auto& one) { return now - one.second.raised > limits::kDetourTime; });
  std::erase_if(by_egress_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tallymesh::steer
