#include "control/steer/acquittals.h"

#include "base/limits.h"
#include "wire/packet.h"

namespace tallymesh::steer {
namespace {

constexpr size_t kMostAcquittals = 4;      // that one ingress seeks at once
constexpr double kAcquittingCopies = 200;  // a dropper of 2% passes so many once in 57 trials
constexpr double kPacketsPerCopy = 1000;   // a fifth of the bytes that all control traffic may take
constexpr double kMostCopyLoss = 0.05;     // in other queues: copies must not add to an overload
constexpr int kMostCopyDoublings = 8;
constexpr Duration kAcquittalPause = 500ms;  // between searches. After harm it doubles as the copies do
constexpr Duration kFailedTrialPause = 2s;
constexpr int kMostPauseDoublings = 4;
constexpr Duration kTrialSilence = 6s;

}  // namespace

void Acquittals::on_harm(RouterId egress, RouterId router, bool was_acquitted) {
  if (is_trying(egress) && std::ranges::count(running_.at(egress).suspects, router) > 0) {
    fail(egress, false);
    hold_against(router);
  }
  Record& record = records_[{egress, router}];
  if (was_acquitted) record.doublings = std::min(record.doublings + 2, kMostCopyDoublings);
  put_off(egress, router, clock_.now() + kAcquittalPause * (1 << record.doublings));
}

void Acquittals::put_off(RouterId egress, RouterId router, Instant until) {
  Instant& next_trial = records_[{egress, router}].next_trial;
  next_trial = std::max(next_trial, until);
}

// Or every egress would find out for itself, and on thin links the copies and their traces would starve the rest.
void Acquittals::hold_against(RouterId router) {
  Record& record = failed_[router];
  record.doublings = std::min(record.doublings + 1, kMostPauseDoublings);
  record.next_trial = clock_.now() + kFailedTrialPause * (1 << record.doublings);
}

bool Acquittals::must_wait(RouterId egress, RouterId router) const {
  const auto record = records_.find({egress, router});
  return has_failed(router) || (record != records_.end() && clock_.now() < record->second.next_trial);
}

bool Acquittals::has_failed(RouterId router) const {
  const auto record = failed_.find(router);
  return record != failed_.end() && clock_.now() < record->second.next_trial;
}

bool Acquittals::may_begin(RouterId egress) {
  if (running_.size() == kMostAcquittals || is_trying(egress) || clock_.now() < next_search_[egress]) return false;
  next_search_[egress] = clock_.now() + kAcquittalPause;
  return true;
}

void Acquittals::begin(const Route& route, std::vector<RouterId> suspects, double bps, double loss) {
  int doublings = 0;
  for (const RouterId router : suspects) {
    Record& record = records_[{route.back(), router}];
    record.next_trial = clock_.now();
    doublings = std::max(doublings, record.doublings);
  }
  const double owed = kAcquittingCopies * (1 << doublings);
  const TokenBucket bytes(bps / 8, std::max(1.0, bps / 8 * seconds(limits::kQueueTime)));
  running_.emplace(route.back(),
                   Trial{route, std::move(suspects), bytes, std::min(loss, kMostCopyLoss), owed, clock_.now()});
}

const Route* Acquittals::route_of_copy(RouterId egress, size_t bytes) {
  Trial& trial = running_.at(egress);
  const auto cost = static_cast<double>(bytes + wire::packet_overhead(trial.route.size()));
  if (!copies_.has_room(clock_.now()) || !trial.bytes.take(clock_.now(), cost)) return nullptr;
  copies_.spend(1);
  return &trial.route;
}

// A suspect may plead overflow, so its queue must drop nothing. Others may drop a few, if the traffic loses more.
std::vector<RouterId> Acquittals::on_copy(const Route& route, const count::Outcome& outcome, bool is_victims) {
  using Fate = count::Outcome::Fate;
  const RouterId egress = route.back();
  const auto found = running_.find(egress);
  if (found == running_.end() || found->second.route != route) return {};
  Trial& trial = found->second;
  trial.last_news = clock_.now();
  const bool has_overflowed = outcome.fate == Fate::kCongestion;
  if (outcome.fate < Fate::kCongestion && is_victims) --trial.owed;
  trial.excess_loss = std::max(0.0, trial.excess_loss + (has_overflowed ? 1 : 0) - trial.loss);
  if (outcome.fate == Fate::kLost ||
      (has_overflowed && std::ranges::count(trial.suspects, route[outcome.dropped_at]) > 0)) {
    fail(egress, true);
  } else if (trial.excess_loss > 2 * limits::kFewPackets) {
    fail(egress, false);
  } else if (trial.owed <= 0) {
    for (const RouterId router : trial.suspects) {
      records_[{egress, router}].next_trial = clock_.now();
      failed_.erase(router);
    }
    return std::move(running_.extract(found).mapped().suspects);
  }
  return {};
}

void Acquittals::fail(RouterId egress, bool is_their_fault) {
  const Trial trial = std::move(running_.extract(egress).mapped());
  for (const RouterId router : trial.suspects) {
    Record& record = records_[{egress, router}];
    if (is_their_fault) {
      record.doublings = std::min(record.doublings + 1, kMostCopyDoublings);
      hold_against(router);
    }
    record.next_trial = clock_.now() + kFailedTrialPause * (1 << std::min(record.doublings, kMostPauseDoublings));
  }
}

void Acquittals::poll(uint64_t packets, const std::function<bool(const Route&)>& is_open) {
  const Instant now = clock_.now();
  if (!copies_.is_full(now)) copies_.spend(-static_cast<double>(packets) / kPacketsPerCopy);
  for (auto next = running_.begin(); next != running_.end();) {
    const auto& [egress, trial] = *next++;
    if (now - trial.last_news > kTrialSilence) {
      for (const RouterId router : trial.suspects) hold_against(router);
    }
    if (!is_open(trial.route) || std::ranges::any_of(trial.suspects, [&](RouterId one) { return has_failed(one); }))
      fail(egress, false);
  }
  const auto is_old = [&](const auto& one) { return now - one.second.next_trial > 2 * limits::kDetourTime; };
  std::erase_if(records_, is_old);
  std::erase_if(failed_, is_old);
  std::erase_if(next_search_, [&](const auto& one) { return one.second < now; });
}

}  // namespace tallymesh::steer
