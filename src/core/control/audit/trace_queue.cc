#include "control/audit/trace_queue.h"

namespace tallymesh::audit {
namespace {

// Each lone loss puts its route this far ahead in the queue. A dropper causes many, and a stall at most one.
constexpr Duration kHeadStart = 1s;
constexpr int kMostHeadStarts = 16;

// Between traces while CPU is short, as each costs every router on its route some signatures. Routes without a lone
// loss, with one, and with several have a budget each.
constexpr std::array<Duration, 3> kRations = {2s, 500ms, 500ms};

size_t ration_for(int lone_losses) { return std::min<size_t>(lone_losses, kRations.size() - 1); }

bool is_gap(const count::Damage& damage) { return damage.is_reported && damage.count > 0; }

// How likely a trace of it is to find a liar.
auto promise_of(const count::Damage& damage) { return std::tuple(!damage.is_owned, damage.is_lone, is_gap(damage)); }

}  // namespace

void TraceQueue::add(const Route& route, const count::Damage& damage) {
  Entry& entry = routes_[route];
  if (!entry.damage) entry.since = context_.clock.now();
  if (!entry.damage || promise_of(damage) > promise_of(*entry.damage) || is_stale(*entry.damage)) entry.damage = damage;
  if (!entry.reported && is_gap(damage)) entry.reported = context_.clock.now();
  entry.lone_losses = std::min(entry.lone_losses + damage.is_lone, kMostHeadStarts);
  if (budget_.has_room(context_.clock.now()) && is_due(route, entry)) serve();
}

void TraceQueue::poll() {
  budget_.spend(-tracer_.take_refund(pb::MISSING));
  serve();
  const Instant now = context_.clock.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + 1s;  // or sooner, if one is to lose its place
  // One with a stale packet keeps its place for a while, in case it loses another.
  std::erase_if(routes_, [&](const auto& one) {
    const Entry& entry = one.second;
    const Instant end = entry.damage ? stamped(*entry.damage) + limits::kRunIdle : entry.next_trace;
    if (entry.damage && now < end) next_sweep_ = std::min(next_sweep_, end);
    return now >= end;
  });
}

Instant TraceQueue::stamped(const count::Damage& damage) const {
  return context_.clock.instant_of_packet_time(wire::nearest(damage.time, context_.clock.packet_time()));
}

bool TraceQueue::is_stale(const count::Damage& damage) const {
  return context_.clock.now() - stamped(damage) > context_.trace_age();
}

// Those that are to name a liar must not wait among all the others that a shortage brings.
bool TraceQueue::is_rationed(const Route& route, const count::Damage& damage) const {
  const link::Overload& overload = context_.links.overload();
  return (overload.has(link::kLagging) || (!damage.is_lone && overload.has(link::kShortage))) &&
         !(is_gap(damage) && copy_tester_.is_testing_a_suspect(route));
}

bool TraceQueue::is_due(const Route& route, const Entry& entry) const {
  const Instant now = context_.clock.now();
  if (!entry.damage || now < entry.next_trace || is_stale(*entry.damage)) return false;
  const count::Damage& damage = *entry.damage;
  // A drop that a queue owns up to waits until the next router can have seen the link full.
  if (damage.is_owned && now < stamped(damage) + limits::kReportSlack) return false;
  if (now < next_rationed_[ration_for(entry.lone_losses)] && is_rationed(route, damage)) return false;
  return now >= tracer_.next_question(route.back(), damage.is_lone);
}

void TraceQueue::serve() {
  const auto place_of = [&](const auto& one) {
    return is_due(one.first, one.second) ? one.second.since - kHeadStart * one.second.lone_losses : Instant::max();
  };
  while (!routes_.empty() && budget_.has_room(context_.clock.now())) {
    const auto first = std::ranges::min_element(routes_, {}, place_of);
    if (!is_due(first->first, first->second)) return;
    trace(first->first, first->second);
  }
}

void TraceQueue::trace(const Route& route, Entry& entry) {
  const Instant now = context_.clock.now();
  const count::Damage damage = *std::exchange(entry.damage, std::nullopt);
  const auto reported = std::exchange(entry.reported, std::nullopt);
  const size_t ration = ration_for(std::exchange(entry.lone_losses, 0));
  // A route is never used again once it is barred. A lossy one may be, and may still hide a liar.
  if (context_.ledger.excluded().bars(route) || context_.ledger.has_gathered_on(route)) return;
  entry.next_trace = now + limits::kTraceSpacing;
  if (is_rationed(route, damage)) next_rationed_[ration] = now + kRations[ration];
  budget_.spend(limits::traces_worth(route.size()));
  Buffer header;
  wire::RouteHeader::put(header, route, damage.run, damage.sequence, damage.time, damage.sender.ecn_capable,
                         damage.sender.rank);
  on_question_({route, damage, header, reported ? std::optional(now - *reported) : std::nullopt});
  tracer_.ask(pb::MISSING, header, damage.is_lone);
}

}  // namespace tallymesh::audit
