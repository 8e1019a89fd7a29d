#include "audit/account.h"

#include <numeric>

#include "verdict/summary.h"

namespace tallymesh::audit {
namespace {

using tally::Interval;
using tally::Line;
using tally::Segment;
using tally::Span;
using tally::start_of;
using verdict::Verdict;

int64_t sum(auto&& lines, auto figure) {
  int64_t all = 0;
  for (const Line& line : lines) all += static_cast<int64_t>(std::invoke(figure, line));
  return all;
}

int64_t recent(const Line& line) { return std::reduce(line.recent.begin(), line.recent.end()); }

int64_t owed(const Line& line) { return std::max<int64_t>(0, line.sent.packets() - line.credit - line.overflowed); }

int64_t promised(const Line& line) { return int64_t{line.promised} - line.credit; }

}  // namespace

std::vector<Segment*> Accounts::keep() {
  std::vector<Segment*> whole;
  for (Segment* segment : census_.segments()) {
    const bool is_whole = credit_failures(*segment);
    close(*segment);
    for (Line& line : segment->lines) {
      if (is_whole) line.age += limits::kAccountTick;
      if (line.is_settled || line.age <= limits::kConfirmationTime) continue;
      // What arrived counts too: it may have been invented.
      settle(*segment, {line.interval, line.interval + 1}, owed(line) + line.arrived.packets());
    }
    std::erase_if(segment->lines, [&](const Line& line) {
      const bool is_old = line.age > limits::kAccountMemory || line.interval < census_.counted_from();
      return is_old && line.interval < census_.oldest();
    });
    if (segment->lines.empty()) {
      census_.erase(*segment);
    } else if (is_whole) {
      whole.push_back(segment);
    }
  }
  kept_ = context_.clock.now();
  return whole;
}

// Credits what was sent while a link was down, and just before that was known. Outages are rationed here, since both
// ends of a link may be faulty. Returns whether all links are up.
bool Accounts::credit_failures(Segment& segment) const {
  bool is_whole = true;
  bool has_changed = false;
  bool has_failed = false;
  bool stayed_down = false;
  for (size_t hop = 0; hop + 1 < segment.route.size(); ++hop) {
    const routing::Edge* link = context_.topology.edge(segment.route[hop], segment.route[hop + 1]);
    is_whole &= link && link->up;
    has_changed |= link && link->changed > kept_;
    has_failed |= link && link->failed > kept_;
    stayed_down |= !link || (!link->up && link->changed <= kept_);
  }
  const bool is_outage = (has_changed || !is_whole) && sum(segment.lines, recent) > 0;
  const bool is_new = has_failed && !stayed_down && !context_.links.strain().has_just_paused();
  if (is_outage && is_new && !segment.outages.take(context_.clock.now())) {
    penalty_.condemn(segment.route, context_.clock.now(), Verdict::kUnstable, "its links keep failing");
  }
  for (Line& line : segment.lines) {
    if (is_outage) {
      line.credit += recent(line);
      line.recent = {};
    }
    std::shift_right(line.recent.begin(), line.recent.end(), 1);
    line.recent[0] = 0;
  }
  return is_whole;
}

// A packet is queued within its lifetime, by a clock that may differ from ours.
void Accounts::close(Segment& segment) const {
  for (Line& line : segment.lines_in({0, census_.closed()})) {
    if (std::exchange(line.is_closed, true)) continue;
    const Instant from = context_.clock.instant_of(start_of(line.interval)) - limits::kLongestLifetime;
    const link::Link* link = context_.links.find(segment.route[1]);
    line.saw_full = link && link->time_full(from, context_.clock.now()) > 0s;
    line.overflowed = overflows_.of(segment.route, {line.interval, line.interval + 1});
    const uint32_t dropped = overflows_.of(segment.route, {line.interval, line.interval + 1}, true);
    if (dropped < line.sent.protected_packets && floors_.held(segment.route, from))
      line.promised = line.sent.protected_packets - dropped;
    line.is_settled |= line.interval < census_.counted_from();
  }
}

// A far end that says it has restarted gains nothing that it could not have by confirming everything.
void Accounts::compare(Segment& segment, Span span, const pb::Summary& ours, const pb::Summary& theirs, Pleas pleas) {
  const Interval from = std::max(ours.counted_from(), theirs.counted_from());
  if (span.first < from) return settle(segment, {span.first, std::min(from, span.end)}, 0);
  const std::span<const Line> lines = segment.lines_in(span);
  if (std::ranges::all_of(lines, &Line::is_settled)) return;
  if (!verdict::is_subset(theirs.arrived(), ours.sent()) || !verdict::is_subset(ours.arrived(), theirs.sent())) {
    return settle(segment, span,
                  sum(lines, [](const Line& line) { return line.sent.packets() + line.arrived.packets(); }));
  }
  // An allowance holds only in its own interval, so that a burst before a failure covers no more than that.
  const auto short_of = [&](auto due, const auto& arrived) {
    return sum(lines, [&](const Line& line) {
      const auto index = static_cast<int>(line.interval - span.first);
      return std::max<int64_t>(0, due(line) - (index < arrived.size() ? arrived[index] : 0));
    });
  };
  const int64_t lost = short_of(owed, theirs.arrived().by_interval());
  // Late packets are allowed for only as far as distant ones are missing, so junk that arrives covers no other loss.
  const int64_t distant = int64_t{ours.sent().distant()} - theirs.arrived().distant();
  const int64_t expired = std::clamp<int64_t>(distant, 0, sum(lines, &Line::late));
  // No overflow explains a packet that was within its floors.
  const int64_t broken = short_of(promised, theirs.arrived().protected_by_interval()) - expired;
  const int64_t missing = std::max<int64_t>(0, lost - pleas.declared - expired);
  if (broken > 0) return settle(segment, span, std::max(broken, missing - pleas.undeclared));
  if (const auto excused = excuse(segment, span, std::min(missing, pleas.undeclared)))
    settle(segment, span, missing - *excused);
}

// How much of that undeclared overflow is normal loss. The rest is a debit. But only this account shows a correct
// router that it must declare itself, so the first time the span stays open for a while, and its summaries say why.
std::optional<int64_t> Accounts::excuse(Segment& segment, Span span, int64_t pleaded) {
  const auto normal = [](std::span<const Line> some) {
    const int64_t sent = sum(some, [](const Line& line) { return line.sent.packets(); });
    return limits::kNormalLoss * static_cast<double>(sent);
  };
  const std::span<Line> lines = segment.lines_in(span);
  const Interval first = std::min<Interval>(span.first, span.end - limits::kNormalLossTime / limits::kSummaryInterval);
  const std::span<const Line> before = segment.lines_in({first, span.first});
  const double saved = normal(before) + limits::kFewPackets - static_cast<double>(sum(before, &Line::excused));
  const auto excused = std::min(pleaded, static_cast<int64_t>(normal(lines) + std::max(saved, 0.0)));
  const auto has_waited = [](const Line& line) {
    return line.doubted && line.age >= *line.doubted + limits::kLaggingDelta;
  };
  if (excused == pleaded) {
    for (Line& line : lines) line.doubted.reset();
  } else if (std::ranges::none_of(segment.lines, has_waited)) {
    if (!segment.is_doubted()) segment.asked.reset();
    for (Line& line : lines) line.doubted = line.doubted.value_or(line.age);
    return std::nullopt;
  }
  for (Line& line : lines) line.excused = &line == &lines.back() ? excused : 0;
  return excused;
}

// One packet is a strike, since the victim may be a small part of the segment's traffic. But a late one may expire in a
// repair.
void Accounts::settle(Segment& segment, Span span, int64_t missing) {
  const std::span<Line> lines = segment.lines_in(span);
  if (std::ranges::all_of(lines, &Line::is_settled)) return;
  for (Line& line : lines) line.is_settled = true;
  segment.asked.reset();
  segment.opening.reset();
  const int64_t debit = missing - sum(lines, &Line::debit);
  if (debit <= 0) return;
  lines.back().debit += debit;
  ++context_.counters.strikes;
  const Instant when = context_.clock.instant_of(start_of(span.end - 1));
  const int64_t sent = sum(segment.lines, [](const Line& line) { return line.is_settled ? line.sent.packets() : 0; });
  const double limit = std::max(limits::kOverdraft * static_cast<double>(sent), limits::kLeastOverdraft);
  if (debit > sum(lines, &Line::late)) penalty_.strike(segment.route, when);
  if (static_cast<double>(sum(segment.lines, &Line::debit)) < limit) return;
  // A failure that became known late can leave a debit, and is treated only as a failure.
  const Verdict verdict = std::ranges::any_of(lines, &Line::credit) ? Verdict::kUnstable : Verdict::kLossy;
  penalty_.condemn(segment.route, when, verdict, "too many of its packets are not confirmed");
}

}  // namespace tallymesh::audit
