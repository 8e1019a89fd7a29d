#include "control/audit/backlogs.h"

#include "control/routing/paths.h"

namespace tallymesh::audit {
namespace {

// Summaries come in chunks, and a chunk may need repair. But no burst may stand for a long spell.
constexpr Duration kMostAheadOfShare = 2s;
constexpr Duration kMostBehindShare = 1s;

// Half of what a link sends at the least while summaries wait, as that includes headers: see Session::admit_routed.
double busy_bytes_per_second(uint64_t capacity_bps) {
  const double link = static_cast<double>(capacity_bps) / 8;
  return std::min(limits::kControlShare * link, limits::urgent_bytes_per_second(link)) / 2;
}

}  // namespace

void Backlogs::Peak::add(Instant now, Duration time) {
  for (size_t step = 0; step < kSeconds.size() && 2 * time > kSeconds[step] * 1s; ++step)
    until_[step] = now + limits::kBacklogMemory;
}

uint8_t Backlogs::Peak::seconds_at(Instant now) const {
  const auto steps = std::ranges::count_if(until_, [&](Instant until) { return now < until; });
  return steps == 0 ? 0 : kSeconds[steps - 1];
}

bool Backlogs::Spell::is_over(Instant now) const { return until_ < now - kMostBehindShare; }

void Backlogs::Spell::add(Instant now, size_t bytes, uint64_t capacity_bps, Duration most_ahead) {
  if (is_over(now)) since_ = until_ = now;
  const auto time = static_cast<double>(bytes) / busy_bytes_per_second(capacity_bps) * 1s;
  until_ = std::min(until_ + std::chrono::duration_cast<Duration>(time), now + most_ahead);
}

void Backlogs::on_waiting(RouterId neighbor, Duration time) {
  const Instant now = context_.clock.now();
  Link& link = links_[neighbor];
  link.waited.add(now, std::min(time, link.queued.length_at(now)));
}

// Here a burst does stand for a long spell, as it has yet to cross.
void Backlogs::on_queued(RouterId neighbor, size_t bytes) {
  if (const uint64_t capacity_bps = routing::capacity_of(context_.topology, context_.self.id(), neighbor))
    links_[neighbor].queued.add(context_.clock.now(), bytes, capacity_bps, limits::kAccountMemory);
}

void Backlogs::on_arrival(RouterId neighbor, size_t bytes) {
  const uint64_t capacity_bps = routing::capacity_of(context_.topology, neighbor, context_.self.id());
  if (capacity_bps == 0) return;
  const Instant now = context_.clock.now();
  Link& link = links_[neighbor];
  link.arrived.add(now, bytes, capacity_bps, kMostAheadOfShare);
  link.busy.add(now, link.arrived.length_at(now));
}

// A busy link is no news unless its sender says that summaries wait.
std::vector<routing::Backlog> Backlogs::own() const {
  const Instant now = context_.clock.now();
  std::vector<routing::Backlog> all;
  for (const auto& [neighbor, link] : links_) {
    const uint8_t claimed_s = advertised(neighbor, context_.self.id()).waited_s;
    const routing::Backlog one{neighbor, link.waited.seconds_at(now), std::min(link.busy.seconds_at(now), claimed_s)};
    if (one.waited_s > 0 || one.busy_s > 0) all.push_back(one);
  }
  return all;
}

Duration Backlogs::wait_on(RouterId from, RouterId to) const {
  const uint8_t waited_s = advertised(from, to).waited_s;
  if (waited_s == 0 || routing::capacity_of(context_.topology, from, to) == 0) return 0s;
  return std::min(waited_s, advertised(to, from).busy_s) * 1s;
}

routing::Backlog Backlogs::advertised(RouterId router, RouterId neighbor) const {
  const auto& all = context_.topology.node(router).backlogs;
  const auto found = std::ranges::find(all, neighbor, &routing::Backlog::neighbor);
  return found == all.end() ? routing::Backlog{neighbor} : *found;
}

}  // namespace tallymesh::audit
