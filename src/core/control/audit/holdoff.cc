#include "control/audit/holdoff.h"

#include <cmath>

namespace tallymesh::audit {

using verdict::Verdict;

namespace {

bool is_link(std::span<const RouterId> subject) { return subject.size() == 2; }

}  // namespace

// The number that have spoken doubles at a steady pace, so however large the crowd is, few speak between the last one
// that is needed and the news of it. Each pair of a router's links may have a segment.
Duration holdoff_time(size_t links, double chance) {
  const double crowd = static_cast<double>(links * links) / limits::kVerdictsAtOnce;
  const double doublings = std::log2(std::min(crowd, std::exp2(limits::kHoldoffDoublings)) * chance);
  return std::chrono::duration_cast<Duration>(std::max(doublings, 0.0) * limits::kHoldoffDoubling);
}

void Holdoff::declare(const Route& subject, Verdict verdict, std::string_view reason) {
  const auto [found, is_new] = waiting_.try_emplace(subject);
  Waiting& waiting = found->second;
  if (verdict >= waiting.verdict) waiting = {verdict, std::string(reason), is_new ? draw(subject) : waiting.left};
  const bool may_try = !is_queueing_ || is_link(subject);
  if (may_try && count_down(subject, waiting, 0s) && ledger_.declare(subject, waiting.verdict, waiting.reason))
    waiting_.erase(found);
}

void Holdoff::poll(const Penalty& penalty) {
  if (clock_.now() < last_tick_ + limits::kHoldoffTick) return;
  const Duration passed = clock_.now() - std::exchange(last_tick_, clock_.now());
  std::erase_if(waiting_, [&](const auto& one) { return !penalty.is_on_probation(one.first); });
  std::vector<decltype(waiting_)::iterator> due;
  for (auto at = waiting_.begin(); at != waiting_.end(); ++at) {
    if (count_down(at->first, at->second, passed)) due.push_back(at);
  }
  // An attacker can keep every slot busy for a while, and may not offend again, so the verdicts queue. The search for a
  // slot is costly, so after one that fails, only the first behind each link tries that link's slot. A verdict that is
  // refused for another reason steps aside.
  if (std::exchange(is_queueing_, false) && due.size() > limits::kSlots / 2) {
    std::vector<Route> queue;
    queue.reserve(due.size());
    for (const auto& one : due) {
      if (!is_link(one->first)) queue.push_back(one->first);
    }
    merge(std::move(queue));
  }
  std::ranges::stable_sort(due, {}, [](const auto& one) { return one->second.left; });
  std::set<RouterId> tried;
  for (const auto& one : due) {
    const Route& subject = one->first;
    Waiting& waiting = one->second;
    if (is_queueing_ && tried.contains(subject[1])) continue;
    if (is_covered(subject, waiting.verdict)) continue;  // by one that has just been declared
    tried.insert(subject[1]);
    if (is_queueing_ && !ledger_.is_link_slot_ready(subject[1])) continue;
    if (ledger_.declare(subject, waiting.verdict, waiting.reason)) {
      waiting_.erase(one);
    } else if (is_link(subject) || ledger_.has_slot_for(subject, waiting.verdict)) {
      waiting.left = limits::kDelta * 1s;
    } else {
      is_queueing_ = true;
    }
  }
}

// Before they take slots, each of which would then have to rest. Decoys hold a faulty router, so however many wait,
// they need a few slots for each of those.
void Holdoff::merge(std::vector<Route> queue) {
  while (queue.size() > limits::kSlots / 2 && ledger_.has_slot_for(queue.front(), waiting_.at(queue.front()).verdict)) {
    const Route merger = ledger_.merger_of(queue);
    if (merger.empty()) return;
    Verdict gravest = Verdict::kUnstable;
    std::erase_if(queue, [&](const Route& segment) {
      if (!begins_with(segment, merger)) return false;
      gravest = std::max(gravest, waiting_.at(segment).verdict);
      return true;
    });
    if (!ledger_.declare(merger, gravest, "it stands for several segments")) return;
  }
}

// True if its time has come.
bool Holdoff::count_down(const Route& segment, Waiting& waiting, Duration passed) const {
  return !is_covered(segment, waiting.verdict) && (waiting.left -= passed) <= 0s;
}

Duration Holdoff::draw(const Route& segment) {
  if (is_link(segment)) return 0s;
  size_t links = 0;
  for (const RouterId router : segment) links = std::max(links, topology_.node(router).edges.size());
  return holdoff_time(links, std::ldexp(static_cast<double>(random_()) + 1, -64));
}

// By a verdict on less than the whole: a segment's two ends each speak for themselves.
bool Holdoff::is_covered(std::span<const RouterId> segment, Verdict verdict) const {
  if (is_link(segment)) return false;
  const verdict::ExcludedSet& excluded = ledger_.excluded();
  return std::max(excluded.worst_in(segment.subspan(1)), excluded.worst_in(segment.first(segment.size() - 1))) >=
         verdict;
}

}  // namespace tallymesh::audit
