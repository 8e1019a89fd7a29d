#include "tally/egress_tallies.h"

namespace tallymesh::tally {
namespace {

constexpr size_t kMostRunsPerIngress = 256;
constexpr size_t kMostGaps = 1 << 14;
// A set is this many ranges or this many bits at most, which leaves room for the loss notes in the smallest datagram.
constexpr size_t kMostRangesReported = 32;
constexpr uint64_t kMostBitsReported = 1024;
constexpr uint64_t kPacketsWorthAReport = 100;
constexpr size_t kMostRangesKept = 1024;
constexpr int kMostReportsAtOnce = 16;
constexpr uint64_t kLeastHeavyLoss = 4;

bool is_heavy(const Ranges& missing, uint64_t sent) {
  uint64_t lost = 0;
  for (const auto& range : missing) lost += range.to - range.from;
  return lost >= kLeastHeavyLoss && static_cast<double>(lost) > limits::kHeavyLoss * static_cast<double>(sent);
}

}  // namespace

EgressTallies::Run* EgressTallies::find(const wire::Stamp& stamp) {
  const auto found = index_.find(Key{stamp.route.ingress(), stamp.run});
  return found == index_.end() ? nullptr : &runs_[found->second];
}

EgressTallies::Run* EgressTallies::open(const wire::Stamp& stamp) {
  size_t& count = runs_by_ingress_[stamp.route.ingress()];
  if (count == kMostRunsPerIngress) return nullptr;
  ++count;
  index_[Key{stamp.route.ingress(), stamp.run}] = runs_.size();
  const auto unknown = wire::stamp_time(context_.clock.mesh() - context_.trace_age());
  return &runs_.emplace_back(Run{.last_stamp = unknown, .id = stamp.run, .route = stamp.route.copy()});
}

bool EgressTallies::on_packet(const wire::Packet& packet, Duration age, bool is_marked) {
  const wire::Stamp& stamp = packet.stamp;
  Run* found = find(stamp);
  if (!found) found = open(stamp);
  if (!found) return true;
  Run& run = *found;
  const Instant now = context_.clock.now();
  if (stamp.sequence < run.next && !run.absent.remove(stamp.sequence)) {
    blemish(run, run.blemishes.doubled, stamp.sequence);
    return false;
  }
  if (run.next == run.reported) run.unreported_since = now;
  if (stamp.sequence > run.next && run.gaps.size() < kMostGaps) {
    run.gaps.push_back({run.next, stamp.sequence, now, run.last_stamp});
    run.absent.add(run.next, stamp.sequence);
  }
  if (stamp.sequence >= run.next) {
    run.next = uint64_t{stamp.sequence} + 1;
    run.last_stamp = stamp.time;
  }
  if (age > limits::kLate && stamp.sequence >= run.reported) blemish(run, run.blemishes.late, stamp.sequence);
  run.blemishes.marked += is_marked;
  run.is_asked |= packet.payload.empty();
  return true;
}

void EgressTallies::on_forged(const wire::Stamp& stamp) {
  Run* run = find(stamp);
  // Anyone can name a run, but only a router on its route can deliver by that route.
  if (run && run->route == stamp.route.copy()) blemish(*run, run->blemishes.forged, stamp.sequence);
}

void EgressTallies::blemish(Run& run, Ranges& set, uint64_t sequence) {
  if (sequence >= run.reported && sequence < run.next + limits::kReportPackets && set.size() < kMostRangesKept) {
    set.add(sequence);
  } else if (&set != &run.blemishes.late && run.blemishes.stray < UINT32_MAX) {
    ++run.blemishes.stray;
  }
}

void EgressTallies::poll(const std::function<void(Bytes)>& send) {
  const Instant now = context_.clock.now();
  for (size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    if (now - run.last_report < limits::kReportSpacing) continue;
    if (run.next == run.reported && run.blemishes.stray == 0) {
      if (now - run.last_report > 2 * limits::kRunIdle) close(index--);
      continue;
    }
    const uint64_t until = reportable(run);
    if (!is_due(run, until)) continue;
    for (int sent = 0; sent == 0 || (sent < kMostReportsAtOnce && run.reported < until); ++sent) {
      if (const Buffer frame = report(run, until); !frame.empty()) send(frame);
    }
    forget_old_gaps(run);
  }
}

// Up to the first gap that repair may still fill.
uint64_t EgressTallies::reportable(const Run& run) const {
  for (const Gap& gap : run.gaps) {
    if (context_.clock.now() - gap.noticed >= limits::kGapAge) continue;
    const auto open = std::ranges::upper_bound(run.absent, gap.from, {}, &Ranges::Range::to);
    return open == run.absent.end() ? run.next : std::max({run.reported, open->from, gap.from});
  }
  return run.next;
}

// A first loss is reported at once. A thin route that keeps losing waits, or its reports would outweigh its packets;
// but not if it is losing heavily, as its ingress is looking for room.
bool EgressTallies::is_due(Run& run, uint64_t until) const {
  const Instant now = context_.clock.now();
  if (run.blemishes.stray > 0) return true;
  if (until == run.reported) return false;
  if (run.is_asked || run.next - run.reported >= limits::kReportPackets ||
      now - run.unreported_since >= context_.interval) {
    return true;
  }
  const auto reaches = [&](const Ranges* set) { return !set->empty() && !set->within(run.reported, until).empty(); };
  if (!reaches(&run.absent) && std::ranges::none_of(run.blemishes.sets(), reaches)) return false;
  const uint64_t packets = until - run.reported;
  const Ranges missing = run.absent.within(run.reported, until);
  if (packets >= kPacketsWorthAReport && wire::is_light(missing, packets)) return true;
  if (is_heavy(missing, packets) && now - run.last_report >= 2 * limits::kReportSpacing) return true;
  return run.early_reports.take(now);
}

Buffer EgressTallies::report(Run& run, uint64_t until) {
  wire::Blemishes told = run.blemishes;
  told.since = run.last_stamp;
  told.missing = run.absent.within(run.reported, until);
  for (const Ranges* set : told.sets()) {
    if (set->size() <= kMostRangesReported) continue;
    until = std::min(until, std::max((*set)[kMostRangesReported].from, run.reported + kMostBitsReported));
  }
  for (Ranges* set : told.sets()) *set = set->within(run.reported, until);
  for (Ranges* set : run.blemishes.sets()) set->remove_below(until);
  run.blemishes.stray = run.blemishes.marked = 0;
  if (!told.missing.empty()) {
    const auto gap = std::ranges::upper_bound(run.gaps, told.missing[0].from, {}, &Gap::to);
    if (gap != run.gaps.end()) told.since = gap->since;
  }
  const uint64_t first = std::exchange(run.reported, until);
  run.is_asked &= until < run.next;
  run.last_report = context_.clock.now();
  if (until > first) run.unreported_since = std::max(run.unreported_since, run.last_report - limits::kGapAge);
  const wire::PairKey* key = context_.keys.key_for(run.route.front());
  return key ? wire::Report::write(run.route, run.id, first, until - first, told, *key) : Buffer();
}

void EgressTallies::forget_old_gaps(Run& run) const {
  const auto young = std::ranges::find_if(run.gaps, [&](const Gap& gap) {
    return gap.to > run.reported || context_.clock.now() - gap.noticed < 2 * limits::kLifetime;
  });
  if (young == run.gaps.begin()) return;
  run.absent.remove_below(std::prev(young)->to);
  run.gaps.erase(run.gaps.begin(), young);
}

void EgressTallies::close(size_t index) {
  const auto key_of = [](const Run& run) { return Key{run.route.front(), run.id}; };
  --runs_by_ingress_[runs_[index].route.front()];
  index_[key_of(runs_.back())] = index;
  index_.erase(key_of(runs_[index]));
  std::swap(runs_[index], runs_.back());
  runs_.pop_back();
}

}  // namespace tallymesh::tally
