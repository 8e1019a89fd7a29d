#include "control/clock/time_source.h"

#include <fmt/format.h>

#include <charconv>

#include "control/routing/partitions.h"

namespace tallymesh {
namespace {

// In seconds of mesh time. Routers speak up only early in a round, so that all count the same advertisements, and they
// count before any of them steps, at its end.
constexpr Epoch kTimeRound = 20;
constexpr Epoch kSpeakUpBefore = 10;
constexpr Epoch kCountHostsAt = kTimeRound - limits::kDelta - 1;
static_assert(kSpeakUpBefore + limits::kDelta < kCountHostsAt);

constexpr Duration kSpentInAdvance = (2 * limits::kPulsePeriod + limits::kDelta) * 1s;  // by the disk at most, and skew

const std::string kShiftKey = std::string(verdict::Ledger::kAsideKeys) + "shift";
const std::string kUncheckedKey = std::string(verdict::Ledger::kAsideKeys) + "unchecked-clock";
// Its values. It is empty while the host's clock is trusted on other grounds than the operator's word.
constexpr std::string_view kUnchecked = "1";
constexpr std::string_view kResumed = "resumed";

}  // namespace

// So that routers which restart with the right time need no step to rejoin. A wrong shift costs just that step.
void TimeSource::load(const std::map<std::string, std::string>& stored) {
  if (stored.contains(kUncheckedKey)) note_ = stored.at(kUncheckedKey);
  const auto entry = stored.find(kShiftKey);
  if (entry == stored.end()) return;
  int64_t shift_s = 0;
  std::from_chars(entry->second.data(), entry->second.data() + entry->second.size(), shift_s);
  stored_shift_ = limits::shift_of(shift_s);
  if (limits::is_a_time(clock_.mesh() - stored_shift_)) clock_.set_shift(stored_shift_);
}

// A host's clock that the operator has checked, or by which it has sealed, since the host booted is as good as before
// the restart. After a reboot that word is struck out at once, before the store can be proven whole again.
void TimeSource::on_start(const Ranges& spent, bool has_run_on) {
  if (!spent.empty()) first_spent_ = spent[0].from;
  is_checked_ = is_resumed_ = has_run_on && note_ == kResumed;
  if (!has_run_on && note_ == kResumed) write_note(kUnchecked);
  if (!has_run_on || !note_.empty()) return;
  const MeshTime booted = clock_.mesh_of(Instant(0s));
  const auto due = [](uint64_t epoch) { return MeshTime(static_cast<int64_t>(epoch + limits::kSealWait) * 1s); };
  for (const auto& range : spent) {
    const bool has_begun = due(range.from) <= clock_.mesh() + kSpentInAdvance;
    is_checked_ |= has_begun && due(range.to) > booted + kSpentInAdvance;
  }
}

void TimeSource::poll(bool is_sealing, std::optional<routing::Dissent> dissent) {
  flooding_.set_dissent(dissent);
  if (!is_sealing) kept_from_ = std::max(kept_from_, clock_.now() + limits::kDelta * 1s);
  is_checked_ |= clock_.is_confirmed();
  set_basis(find_basis(), routing::Flooding::News::kGood);
  const bool has_host_moved = std::chrono::abs(clock_.adjusted() - told_error_) > limits::kFarOff;
  if (clock_.is_contradicted() && has_host_moved && may_speak_up()) {
    told_error_ = clock_.adjusted();
    flooding_.readvertise(routing::Flooding::News::kGood);
  }
  alarm_if_contradicted();
  if (ledger_.may_store_aside()) write_note(note_for(is_sealing));
  count_hosts();
}

// By a host's clock that is behind, old seals seem to have come since its boot. The next start must not trust those.
std::string_view TimeSource::note_for(bool is_sealing) const {
  const bool is_trusted = is_sealing || is_checked_ || Clock::knows(clock_.basis());
  if (!is_trusted || std::chrono::abs(clock_.adjusted()) > Clock::kTolerance) return kUnchecked;
  return is_resumed_ ? kResumed : "";
}

void TimeSource::write_note(std::string_view note) {
  if (note != note_) ledger_.store_aside(kUncheckedKey, note_ = note);
}

bool TimeSource::may_speak_up() const {
  return clock_.epoch() % kTimeRound < kSpeakUpBefore && clock_.now() >= stepped_ + rest_;
}

Clock::Basis TimeSource::find_basis() const {
  if (clock_.is_confirmed()) return Clock::Basis::kSynchronised;
  if (clock_.is_contradicted()) return may_speak_up() ? Clock::Basis::kContradicted : clock_.basis();
  if (Clock::knows(clock_.basis()) || clock_.now() >= kept_from_) return Clock::Basis::kKept;
  return clock_.epoch() + kTimeRound < first_spent_ ? Clock::Basis::kRefuted : Clock::Basis::kGuessed;
}

void TimeSource::set_basis(Clock::Basis basis, routing::Flooding::News news) {
  if (basis == clock_.basis()) return;
  clock_.set_basis(basis);
  flooding_.readvertise(news);
}

void TimeSource::alarm_if_contradicted() {
  if (std::exchange(has_alarmed_, clock_.is_contradicted()) || !has_alarmed_) return;
  const Duration rest = std::max(stepped_ + rest_, clock_.now()) - clock_.now();
  event_writer_.note(
      "alarm", fmt::format("the mesh's time is {:+.1f} s from this host's synchronised clock. It asks the mesh to step "
                           "{}, which that does within a minute of when most such hosts ask: if this lasts longer, "
                           "check the hosts' time servers",
                           seconds(clock_.adjusted()),
                           rest == 0s ? "at once" : fmt::format("in {:.0f} s, after its recent steps", seconds(rest))));
}

void TimeSource::count_hosts() {
  const Epoch round = clock_.epoch() / kTimeRound;
  if (clock_.epoch() % kTimeRound < kCountHostsAt) return;
  // One that has only just taken the mesh's time may have counted before its links were up.
  const bool is_new = clock_.now() < took_time_ + (kTimeRound - kSpeakUpBefore) * 1s;
  if (std::exchange(counted_round_, round) == round && (!is_new || step_at_ || !recounts_.due(clock_.now()))) return;
  const auto error = error_by_most_hosts();
  if (!error) return;
  step_ = -std::chrono::round<Shift>(*error);
  step_at_ = clock_.instant_of(MeshTime((int64_t{round} + 1) * kTimeRound * 1s));
}

// The median error in the largest group of hosts that agree on one. More than f include a correct one. So do all of a
// mesh that has no more.
std::optional<Duration> TimeSource::error_by_most_hosts() const {
  std::vector<Duration> errors;
  size_t in_favour = 0;
  for (const RouterId router : routing::joined_to(topology_, self_.id())) {
    const auto& node = topology_.node(router);
    if (node.shift != clock_.shift()) continue;  // it speaks of the time before a step
    in_favour += node.time_basis == Clock::Basis::kSynchronised;
    if (node.time_basis == Clock::Basis::kContradicted) errors.push_back(node.ahead_of_host);
  }
  if (errors.empty()) return std::nullopt;
  std::ranges::sort(errors);
  const auto group_from = [&](Duration least) -> size_t {
    return std::ranges::upper_bound(errors, least + Clock::kTolerance) - std::ranges::lower_bound(errors, least);
  };
  const Duration least = *std::ranges::max_element(errors, {}, group_from);
  const size_t against = group_from(least);
  if (against <= in_favour) return std::nullopt;
  const bool is_credible =
      against > self_.certificate.max_compromised || against == routing::certified_from(topology_, self_.id()).size();
  if (!is_credible) return std::nullopt;
  return std::ranges::lower_bound(errors, least)[static_cast<ptrdiff_t>(against / 2)];
}

// The vote may call it back, so each try that soon follows another doubles the rest.
std::optional<Shift> TimeSource::take_step() {
  if (!step_at_ || clock_.now() < *step_at_) return std::nullopt;
  step_at_.reset();
  if (step_ == 0s || !limits::is_a_time(clock_.mesh() + step_)) return std::nullopt;
  const bool is_another_try = clock_.now() < stepped_ + rest_ + limits::kLongProbation;
  rest_ = is_another_try ? 2 * rest_ + kTimeRound * 1s : Duration();
  stepped_ = clock_.now();
  return step_;
}

void TimeSource::alarm_if_overdue(bool lacks_only_time) {
  if (is_borne_out()) return check_overdue_.reset();
  if (!lacks_only_time) return;
  if (!check_overdue_) check_overdue_ = clock_.now() + kTimeRound * 1s;
  if (clock_.now() < *check_overdue_) return;
  check_overdue_ = Instant::max();
  event_writer_.note(
      "alarm",
      "it forwards, but neither seals nor answers: no synchronised clock of this host bears out the mesh's "
      "time. Mend its NTP, or check the time and run `tally resume` here; hosts without NTP need "
      "`require_ntp: false`");
}

bool TimeSource::is_that_of_synchronised_hosts() const {
  if (stepped_ != Instant::never() && took_time_ == stepped_) return true;
  const auto is_synchronised = [&](RouterId router) {
    return topology_.node(router).time_basis == Clock::Basis::kSynchronised;
  };
  return std::cmp_greater(std::ranges::count_if(routing::joined_to(topology_, self_.id()), is_synchronised),
                          self_.certificate.max_compromised);
}

void TimeSource::on_resume() {
  is_resumed_ |= requires_ntp_ && !clock_.is_confirmed();
  is_checked_ = true;
  if (is_resumed_) write_note(note_for(/*is_sealing=*/false));
  kept_from_ = clock_.now();
  set_basis(find_basis(), routing::Flooding::News::kBad);
}

void TimeSource::on_step() {
  is_checked_ = clock_.is_confirmed();
  is_resumed_ = false;
  took_time_ = clock_.now();
  counted_round_.reset();
  step_at_.reset();
  kept_from_ = clock_.now() + limits::kDelta * 1s;
  set_basis(clock_.fresh_basis(), routing::Flooding::News::kBad);
  if (std::exchange(stored_shift_, clock_.shift()) == clock_.shift()) return;
  ledger_.store_aside(kShiftKey, stored_shift_ == 0s ? "" : std::to_string(stored_shift_.count()));
  flooding_.readvertise(routing::Flooding::News::kBad);
}

}  // namespace tallymesh
