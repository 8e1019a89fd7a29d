#include "control/sync/readiness.h"

#include <fmt/format.h>

#include "base/invariant.h"

namespace tallymesh {
namespace {

// Once a router that is starting has one neighbour's ledger.
constexpr Duration kWaitForSilentNeighbors = 300ms;  // they have been greeted four times by then
constexpr Duration kWaitForSlowNeighbors = 1s;

}  // namespace

// Its links may look up for a moment yet, although the neighbours have long given them up.
void Readiness::on_stall(std::string_view why) {
  epochs_.suspend();
  may_resume_at_ = clock_.now() + limits::kDeathKnown;
  event_writer_.note("stalled", why);
}

void Readiness::on_pause(Duration pause) {
  if (pause >= limits::kStall) on_stall(fmt::format("it did not run for {} ms", pause / 1ms));
  if (pause >= limits::kDeathKnown) history_.on_absence();
}

void Readiness::start_afresh(std::string_view why, link::Step step) {
  is_stepping_ = true;
  for (const auto& link : links_.all()) link->close(why);
  is_stepping_ = false;
  INVARIANT(links_.count_at_least(link::State::kSyncing) == 0);  // promise 1: no session outlives a step
  clock_.adjust(step.by);
  clock_.set_shift(clock_.shift() + step.shift);
  on_step_(true, step);
  first_synced_.reset();
}

void Readiness::on_restore(std::string_view why) {
  start_afresh("this router's machine was restored", {});
  fall_behind();
  history_.on_restore();
  on_stall(why);
}

// By the wrong time records may have been refused as too far ahead, so the ledgers are compared again.
void Readiness::step_clock(link::Step step, std::string_view whither) {
  start_afresh("this router's clock was stepped", step);
  after_step(step.by, whither);
}

// Packet time stays, and so do the sessions, the counts and the packets that are on their way.
void Readiness::step_with_the_mesh(Shift by) {
  clock_.adjust(by);
  clock_.set_shift(clock_.shift() + by);
  on_step_(false, {by, by});
  after_step(by, clock_.is_confirmed() ? "to its host's" : "to that of most hosts");
}

void Readiness::after_step(Duration by, std::string_view whither) {
  time_source_.on_step();
  fall_behind();
  const std::string why = fmt::format("its clock was stepped by {:+.1f} s, {}", seconds(by), whither);
  if (links_.caught_up()) return on_stall(why);
  if (std::chrono::abs(by) > limits::kFarOff) event_writer_.note("alarm", why);  // or it lacked only the mesh's shift
}

// Nothing could be sealed until that time had passed again.
void Readiness::pass_over_spent_time(const std::map<std::string, std::string>& stored, bool is_whole) {
  time_source_.load(stored);
  const verdict::SpentEpochs spent = verdict::Ledger::spent_in(stored);
  const Duration arrears = spent.arrears(clock_.epoch());
  time_source_.on_start(spent.own(), arrears == 0s && is_whole);
  if (arrears == 0s || clock_.is_wall_synchronised()) return;  // then the mesh was ahead
  clock_.adjust(arrears);
  event_writer_.note(
      "alarm",
      fmt::format("its wall clock shows a time that it has already sealed: it begins {} min later", arrears / 1min));
}

// Routers that have lost their disks learn only from a proof that their clocks are behind. It reaches all of them at
// about the same moment. Once in a boot, as neighbours with synchronised clocks may call this one back.
void Readiness::pass_over_proven_time() {
  const Duration arrears = ledger_.spent().proven_arrears(clock_.epoch());
  if (arrears == 0s || clock_.is_wall_synchronised() || has_passed_over_) return in_arrears_since_.reset();
  if (!in_arrears_since_) in_arrears_since_ = clock_.now();
  if (clock_.now() < *in_arrears_since_ + limits::kDelta * 1s) return;                 // for the proof to be passed on
  if (time_source_.is_that_of_synchronised_hosts()) return in_arrears_since_.reset();  // the mesh was ahead
  has_passed_over_ = true;
  step_clock({arrears}, "past seconds that the mesh has sealed");
}

void Readiness::keep_time() {
  timekeeper_.poll();
  time_source_.poll(is_level_ && !epochs_.is_suspended(), timekeeper_.dissent());
  clock_.set_agreed(links_.caught_up() && !timekeeper_.is_in_doubt());
  if (!links_.caught_up()) return;
  pass_over_proven_time();
  if (const auto step = time_source_.take_step()) step_with_the_mesh(*step);
  // No router could join it there, and no NTP would ever bring it back.
  if (clock_.shift() < 0s && clock_.packet_time() > limits::kLatestMeshTime)
    step_clock({0s, -clock_.shift()}, "as its packet time had run out");
  if (time_source_.awaits_the_others() && timekeeper_.has_neighbor_across_a_step()) return;
  if (const auto step = timekeeper_.hold_vote()) step_clock(*step);
}

bool Readiness::has_every_certificate() const {
  const auto is_known = [&](RouterId router) { return topology_.certificate(router) != nullptr; };
  if (!std::ranges::all_of(self_.certificate.links, is_known, &wire::Certificate::Link::neighbor)) return false;
  for (size_t id = 0; id < topology_.size(); ++id) {
    if (!std::ranges::all_of(topology_.node(wire::router_id(id)).edges, is_known, &routing::Edge::to)) return false;
  }
  return true;
}

// More than f neighbours include a correct one. With fewer it waits a little, and then makes do.
bool Readiness::has_heard_enough() {
  if (ledger_sync_.keeps_a_neighbor_waiting()) {
    first_synced_.reset();  // the wait for it has yet to begin
    return false;
  }
  const size_t synced = links_.count_at_least(link::State::kHeld);
  if (synced > 0 && !first_synced_) first_synced_ = clock_.now();
  if (has_waiting_finding_ && !has_waited(limits::kDelta * 1s) && !has_every_certificate()) return false;
  if (synced == links_.all().size() || synced > self_.certificate.max_compromised) return true;
  if (has_waiting_finding_ && !has_waited(limits::kDelta * 1s)) return false;
  const size_t answered = links_.count_answered();
  return synced > 0 && has_waited(answered > synced ? kWaitForSlowNeighbors : kWaitForSilentNeighbors);
}

bool Readiness::has_waited(Duration wait) const { return first_synced_ && clock_.now() - *first_synced_ >= wait; }

void Readiness::poll() {
  history_.hear_neighbors();
  if (!links_.caught_up()) catch_up();
  if (!links_.caught_up()) return;
  weigh_history();
  decide_on_sealing();
}

// A router that was the whole mesh has yet to hear the others, and one without links never will.
void Readiness::on_certificate() {
  if (is_whole_mesh() || (!was_whole_mesh_ && !links_.all().empty())) return;
  fall_behind();
  epochs_.suspend();
}

// The operator has checked the time that it shows now, and not one that it may take from its first neighbour.
std::string Readiness::resume(bool despite_partition, std::optional<size_t> listed) {
  if (history_.is_known() && !ledger_.has_waiting_finding() && !time_source_.is_borne_out()) {
    event_writer_.note("resumed", "by the operator, who has checked the time");  // no partition bears on that
  } else if (std::string refusal = history_.resume(despite_partition, listed); !refusal.empty()) {
    return refusal;
  }
  time_source_.on_resume();
  return {};
}

void Readiness::weigh_history() {
  history_.poll();
  if (is_level_ && !history_.is_known()) {
    fall_behind();
    epochs_.suspend();
    lacked_history_ = true;
  }
  const bool may_be_level = history_.is_known() && has_company();
  time_source_.alarm_if_overdue(may_be_level);
  if (is_level_) return;
  // A guess may be ahead, and disks that then went back would seal those seconds again when they came.
  is_level_ = may_be_level && time_source_.is_borne_out();
  was_whole_mesh_ = is_whole_mesh();
  if (is_level_ && std::exchange(lacked_history_, false)) event_writer_.note("caught_up", "it has the mesh's history");
}

void Readiness::catch_up() {
  if (!has_heard_enough()) return;
  if (const auto step = timekeeper_.hold_vote()) return step_clock(*step);
  if (timekeeper_.is_in_doubt() && !has_waited(kWaitForSlowNeighbors)) return;
  const size_t synced = links_.count_at_least(link::State::kHeld);
  links_.set_caught_up();
  lacked_history_ = synced > 0 && !ledger_.has_history();
  event_writer_.note("caught_up", fmt::format("with {} of {} neighbours{}", synced, links_.all().size(),
                                              lacked_history_ ? ", but only to forward: none has a history" : ""));
}

bool Readiness::may_flooding_be_behind() {
  std::vector<FloodingLag::SlowNeighbor> slow;
  if (links_.overload().has(link::kStorm)) {  // each link costs time to ask
    for (const auto& link : links_.all()) {
      if (link->link()->slowness() > limits::kNoticeablePause) slow.push_back({link->neighbor(), link->has_session()});
    }
  }
  return flooding_lag_.poll(clock_.now(), links_.overload().state(), slow);
}

void Readiness::decide_on_sealing() {
  if (may_flooding_be_behind()) return epochs_.suspend();
  if (!ledger_.can_store()) return epochs_.suspend();           // the next start would not know which epochs are spent
  if (ledger_.has_waiting_finding()) return epochs_.suspend();  // see witness_wait.h
  if (timekeeper_.is_in_doubt()) return epochs_.suspend();      // it would seal epochs that have not yet come
  if (epochs_.is_suspended() && clock_.now() >= may_resume_at_ && is_level_ && has_company()) {
    epochs_.resume(clock_.epoch());
  }
}

}  // namespace tallymesh
