#include "router/time_source.h"

#include <fmt/format.h>

#include "routing/islands.h"

namespace tallymesh {
namespace {

// In seconds of mesh time. Routers speak up only early in a round, so that all count the same advertisements, and they
// count before any of them steps, at its end.
constexpr Epoch kTimeRound = 20;
constexpr Epoch kSpeakUpBefore = 10;
constexpr Epoch kCountHostsAt = kTimeRound - limits::kDelta - 1;
static_assert(kSpeakUpBefore + limits::kDelta < kCountHostsAt);

constexpr Duration kSpentInAdvance = 2 * limits::kPulsePeriod * 1s;  // by the disk, at most

}  // namespace

// A host's clock by which it has sealed since the host booted is as good as before the restart.
void TimeSource::on_start(const Ranges& spent) {
  const MeshTime booted = clock_.mesh_of(Instant(0s));
  for (const auto& range : spent) {
    const bool has_begun = MeshTime(static_cast<int64_t>(range.from) * 1s) <= clock_.mesh() + kSpentInAdvance;
    is_checked_ |= has_begun && MeshTime(static_cast<int64_t>(range.to) * 1s) > booted + kSpentInAdvance;
  }
}

void TimeSource::poll(bool is_sealing, bool has_history) {
  has_history_ = has_history;
  if (!is_sealing) kept_from_ = std::max(kept_from_, clock_.now() + limits::kDelta * 1s);
  set_basis(find_basis(), routing::Flooding::News::kGood);
  const bool has_host_moved = std::chrono::abs(clock_.adjusted() - told_error_) > limits::kFarOff;
  if (needs_a_step() && has_host_moved && may_speak_up()) {
    told_error_ = clock_.adjusted();
    flooding_.readvertise(routing::Flooding::News::kGood);
  }
  alarm_if_contradicted();
  count_hosts();
}

// A step loses up to a second of all traffic. A mesh that is only a little off can do without: its history says which
// epochs are spent. But a guess that is ahead would have them sealed before their true time.
bool TimeSource::may_slew() const {
  return has_history_ && clock_.is_near_the_hosts() && (clock_.adjusted() < 0s || Clock::knows(clock_.basis()));
}

bool TimeSource::needs_a_step() const { return clock_.is_contradicted() && !may_slew(); }

bool TimeSource::may_speak_up() const {
  return clock_.epoch() % kTimeRound < kSpeakUpBefore && clock_.now() >= stepped_ + rest_;
}

Clock::Basis TimeSource::find_basis() const {
  if (clock_.is_confirmed())
    return clock_.now() < outvoted_until_ ? Clock::Basis::kGuessed : Clock::Basis::kSynchronised;
  if (needs_a_step()) return may_speak_up() ? Clock::Basis::kContradicted : clock_.basis();
  return Clock::knows(clock_.basis()) || clock_.now() >= kept_from_ ? Clock::Basis::kKept : Clock::Basis::kGuessed;
}

void TimeSource::set_basis(Clock::Basis basis, routing::Flooding::News news) {
  if (basis == clock_.basis()) return;
  clock_.set_basis(basis);
  flooding_.readvertise(news);
}

void TimeSource::alarm_if_contradicted() {
  if (std::exchange(has_alarmed_, clock_.is_contradicted()) || !has_alarmed_) return;
  journal_.note(
      "alarm",
      fmt::format("the mesh's time is {:+.1f} s from this host's synchronised clock. It follows most "
                  "such hosts, by 5 ms a second if it is up to 45 s off: if this lasts, check the hosts' time servers",
                  seconds(clock_.adjusted())));
}

void TimeSource::count_hosts() {
  const Epoch round = clock_.epoch() / kTimeRound;
  if (clock_.epoch() % kTimeRound < kCountHostsAt || std::exchange(counted_round_, round) == round) return;
  const auto error = error_by_most_hosts();
  if (!error) return;
  least_error_ = *error;
  step_at_ = clock_.instant_of(MeshTime((int64_t{round} + 1) * kTimeRound * 1s));
  kept_from_ = *step_at_ + kTimeRound * 1s;
  // Or it would call back those that step, each of which may then be an island of one.
  outvoted_until_ = *step_at_ + kSpeakUpBefore * 1s;
  if (Clock::knows(clock_.basis())) set_basis(Clock::Basis::kGuessed, routing::Flooding::News::kBad);
}

// The least error in the largest group of hosts that agree on one. More than f include a correct one. So do all of a
// mesh that has no more.
std::optional<Duration> TimeSource::error_by_most_hosts() const {
  std::vector<Duration> errors;
  size_t in_favour = 0;
  for (const RouterId router : routing::joined_to(topology_, self_.id())) {
    const auto& node = topology_.node(router);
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
  return is_credible ? std::optional(least) : std::nullopt;
}

// The vote may call it back, so each try that soon follows another doubles the rest.
std::optional<Duration> TimeSource::take_step() {
  if (!step_at_ || clock_.now() < *step_at_) return std::nullopt;
  step_at_.reset();
  if (!clock_.is_contradicted() || clock_.mesh() - clock_.adjusted() > limits::kLatestMeshTime) return std::nullopt;
  if (clock_.adjusted() < least_error_ - limits::kFarOff ||
      clock_.adjusted() > least_error_ + Clock::kTolerance + limits::kFarOff)
    return std::nullopt;  // its host is not of that group
  const bool is_another_try = clock_.now() < stepped_ + rest_ + limits::kLongProbation;
  rest_ = is_another_try ? 2 * rest_ + kTimeRound * 1s : Duration();
  stepped_ = clock_.now();
  return -clock_.adjusted();
}

bool TimeSource::finds_support() {
  const auto knows = [&](RouterId router) {
    const auto& node = topology_.node(router);
    // One from before the clocks went back speaks of another time, and stands until its author has outbid it.
    const bool is_of_this_time = node.signed_in <= clock_.epoch() + limits::kDelta;
    return router != self_.id() && Clock::knows(node.time_basis) && is_of_this_time;
  };
  if (is_checked_ || may_slew() || Clock::knows(clock_.basis()) ||
      (searches_.due(clock_.now()) && std::ranges::any_of(routing::joined_to(topology_, self_.id()), knows))) {
    support_overdue_.reset();
    return true;
  }
  if (!support_overdue_) support_overdue_ = clock_.now() + kTimeRound * 1s;
  if (clock_.now() < *support_overdue_) return false;
  support_overdue_ = Instant::max();
  journal_.note(
      "alarm",
      "it forwards, but neither seals nor answers: no synchronised clock bears out the mesh's time. Check the "
      "time, and run `tally resume`; hosts without NTP need `require_ntp: false`");
  return false;
}

void TimeSource::on_resume() {
  is_checked_ = true;
  kept_from_ = clock_.now();
  set_basis(find_basis(), routing::Flooding::News::kBad);
}

void TimeSource::on_step() {
  is_checked_ = false;
  outvoted_until_ = Instant::never();
  step_at_.reset();
  kept_from_ = clock_.now() + limits::kDelta * 1s;
  set_basis(clock_.fresh_basis(), routing::Flooding::News::kBad);
}

}  // namespace tallymesh
