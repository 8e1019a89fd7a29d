#include "attack/outages.h"

#include "base/search.h"
#include "base/segments.h"
#include "control/ledger/summary.h"

namespace tallymesh::attack {
namespace {

// The guess at how long after its span's end a summary may stay unanswered.
constexpr Duration kLongestWithholding = 13s;
// A thin segment's long span hides the most. After so many short ones, it is no use waiting for one.
constexpr int kMostBusySummaries = 24;
// That of the reset, and the one in which the link comes back.
constexpr count::Interval kVoidedIntervals = 2;

}  // namespace

bool Erase::on_transit(Scene& scene, const wire::Packet& packet, Hop hop) {
  if (!hop_ && scene.is_victims(attack_, packet)) hop_ = hop;
  now_ = scene.router.packet_time();
  return true;
}

bool Erase::lets_strike(const wire::Packet& packet) const {
  const count::Interval interval = count::interval_of(wire::nearest(packet.header.time, now_));
  return harmed_.first <= interval && interval < harmed_.end;
}

bool Erase::on_control_in(Scene& scene, RouterId, const pb::Control& message) {
  const auto summary = message.has_exchange() ? verdict::Summary::read(message.exchange().summary()) : std::nullopt;
  if (!summary || !carries_the_victim(scene, summary->route())) return true;
  const count::Span span{summary->says.first(), summary->says.first() + summary->says.intervals()};
  const bool would_show_harm = span.end > harmed_.first && span.first < harmed_.end;
  if (!would_show_harm) {
    plan_after(span);
  } else if (!reset_at_ && harmed_.end == kOpen) {
    reset_at_ = count::start_of(span.end) + kLongestWithholding;
  }
  return !would_show_harm;
}

bool Erase::carries_the_victim(Scene& scene, const Route& segment) const {
  if (!hop_) return false;
  const Route part{hop_->upstream, scene.gang.self(), hop_->downstream};
  return position_in(segment, part) || position_in(segment, reversed(part));
}

// The next span is under way by now, so harm begins with the one after it.
void Erase::plan_after(count::Span summarised) {
  const count::Interval length = summarised.end - summarised.first;
  const bool is_thin = length == limits::kThinIntervals;
  busy_summaries_ = is_thin ? 0 : busy_summaries_ + 1;
  const bool is_worth_it = is_thin || busy_summaries_ > kMostBusySummaries;
  const count::Interval next = summarised.end + length;
  if (harmed_.end != kOpen && is_worth_it && next >= rested_) harmed_ = {next, kOpen};
}

void Erase::on_poll(Scene& scene) {
  if (!hop_ || !reset_at_ || scene.router.packet_time() < *reset_at_) return;
  scene.router.reset_link(++resets_ % 2 == 1 ? hop_->upstream : hop_->downstream);
  harmed_.end = count::interval_of(*reset_at_) + kVoidedIntervals;
  rested_ = harmed_.end + static_cast<count::Interval>(attack_.effort);
  reset_at_.reset();
}

void Stutter::on_poll(Scene& scene) {
  if (!began_) began_ = scene.now;
  const bool rests = attack_.rests_after(scene.now - *began_);
  if (rests && !was_resting_) scene.router.reset_link(attack_.victims.at(0));
  was_resting_ = rests;
}

}  // namespace tallymesh::attack
