#include "audit/penalty.h"

#include <cassert>
#include <cmath>

#include "verdict/naming.h"

namespace tallymesh::audit {

using verdict::Verdict;

namespace {

// An offence during a probation begins it again. Only one after it is a relapse.
void begin(Probation& probation, Duration first, Instant from) {
  probation.verdicts += probation.verdicts == 0 || from >= probation.until;
  probation.length = first * (int64_t{1} << std::min(probation.verdicts - 1, limits::kMostDoublings));
  probation.until = std::max(probation.until, from + probation.length);
}

}  // namespace

double Penalty::Figure::at(Instant now) const {
  return value * std::exp2(-seconds(now - updated) / seconds(limits::kPenaltyHalfLife));
}

void Penalty::Figure::add(Instant now, double amount) {
  value = at(now) + amount;
  updated = now;
}

bool Penalty::Account::note_strike(Instant when) {
  Instant& last = strikes.last_offence;
  if (when - limits::kStrikeSpacing < last && last < when + limits::kStrikeSpacing) return false;
  last = when;
  return true;
}

Penalty::Account& Penalty::account_of(Route subject) {
  assert(subject.size() >= 2 && (subject.front() == self_ || subject.back() == self_));
  if (subject.front() != self_) std::ranges::reverse(subject);
  return accounts_[subject];
}

// A judge that was itself behind may have been the cause, and one amid stalling routers would condemn all ways alike.
// To count half, as Lifeguard would, only puts the verdicts off.
bool Penalty::is_fit_to_judge(Instant when, Shown shown) const {
  if (shown == Shown::kByLasting) return true;
  const Instant since = when - limits::kLagMemory;
  if (overload_.had(link::kShortage, since)) return false;
  return !overload_.had(link::kLagging, since) || (shown == Shown::kByCounts && !overload_.had(link::kSevere, since));
}

void Penalty::strike(const Route& subject, Instant when, Shown shown) {
  add_strike(subject, when, limits::kLongProbation, "it keeps losing packets or summaries", shown);
}

void Penalty::wire_strike(const Route& link, Instant when) {
  add_strike(link, when, limits::kShortProbation, "the wire keeps needing repair");
}

void Penalty::wire_cut(const Route& link, Instant when) {
  if (!is_fit_to_judge(when)) return;
  Account& account = account_of(link);
  if (!account.note_strike(when)) return;
  account.failures.add(clock_.now(), 1);
  account.cuts.add(clock_.now(), 1);
  judge_as_a_whole(link, account);
}

void Penalty::misrouted(const Route& link, Instant when) {
  add_strike(link, when, limits::kLongProbation, "packets keep coming off their route");
}

void Penalty::condemn(const Route& subject, Instant when, Verdict verdict, Duration probation, std::string_view reason,
                      Shown shown) {
  if (is_fit_to_judge(when, shown)) give_verdict(subject, verdict, probation, reason);
}

void Penalty::overdrawn(const Route& segment) {
  const Instant now = clock_.now();
  if (!is_fit_to_judge(now)) return;
  Account& account = account_of(segment);
  if (now >= account.probation.until) account.only_overdrawn_since = now;
  account.last_verdict = now;
  begin(account.probation, limits::kLongProbation, now);
  declare_(segment, Verdict::kUnstable, "its links keep failing");
}

void Penalty::give_verdict(const Route& subject, Verdict verdict, Duration probation, std::string_view reason) {
  Account& account = account_of(subject);
  account.only_overdrawn_since.reset();
  account.last_verdict = clock_.now();
  begin(account.probation, probation, clock_.now());
  if (verdict == Verdict::kLossy) account.probation.lossy_until = account.probation.until;
  declare_(subject, verdict, reason);
}

void Penalty::add_strike(const Route& subject, Instant when, Duration probation, std::string_view reason, Shown shown) {
  if (!is_fit_to_judge(when, shown)) return;
  Account& account = account_of(subject);
  if (!account.note_strike(when)) return;
  account.strikes.add(clock_.now(), 1);
  if (account.strikes.value <= limits::kVerdictPenalty) return judge_as_a_whole(subject, account);
  give_verdict(subject, Verdict::kLossy, probation, reason);
}

// One fault may fail a link twice, so an episode counts once. But a link that is down needs no excuse, and one that is
// reset after every drop must not have its victims back in half a minute.
void Penalty::failure(const Route& subject, Instant when) {
  if (!is_fit_to_judge(when)) return;
  Account& account = account_of(subject);
  Instant& last = account.failures.last_offence;
  if (when - limits::kStall < last) return;
  const bool is_new_episode = when - limits::kEpisodeGap > std::exchange(last, when);
  account.episode = is_new_episode ? 1 : account.episode + 1;
  if (is_new_episode) account.failures.add(clock_.now(), limits::kFailurePenalty);
  if (account.episode > limits::kVerdictPenalty) {
    give_verdict(subject, Verdict::kUnstable, limits::kLongProbation, "it fails again and again");
  } else if (is_new_episode) {
    judge_as_a_whole(subject, account);
  }
}

void Penalty::judge_as_a_whole(const Route& subject, Account& account) {
  const Instant now = clock_.now();
  if (account.strikes.at(now) + account.failures.at(now) <= limits::kVerdictPenalty) return;
  give_verdict(subject, Verdict::kUnstable, limits::kShortProbation, "it keeps failing");
}

// The declaration may be all that is left of it, as after the loss of a disk. Offences may then have begun the
// probation again at any time until this boot. One that the ledger has made by itself names no probation.
void Penalty::allow_for(const verdict::Declaration& declaration, Probation& probation) const {
  const Instant now = clock_.now();
  const Instant since = clock_.instant_of(MeshTime(declaration.since * 1s));
  const bool is_lossy = declaration.verdict == Verdict::kLossy;
  if (declaration.probation == 0s) {
    if (now >= probation.until)
      begin(probation, is_lossy ? limits::kLongProbation : limits::kShortProbation, std::min(now, since));
    return;
  }
  // A review comes up to a second after the end, and must not lift it later than a whole probation after the boot.
  const Instant until = std::clamp(since - (limits::kDelta + 1) * 1s, booted_ - 1s, now) + declaration.probation;
  if (until <= probation.until) return;
  probation.verdicts = std::max(probation.verdicts, 1);
  probation.length = std::max(probation.length, declaration.probation);
  probation.until = until;
  if (is_lossy) probation.lossy_until = until;
}

std::vector<Route> Penalty::review(std::span<const verdict::Declaration> declared) {
  const Instant now = clock_.now();
  std::map<Route, Epoch> latest;  // a segment may stand in two slots
  for (const auto& one : declared) latest[one.segment] = std::max(latest[one.segment], one.since);
  for (const auto& one : declared) {
    Probation& probation = account_of(one.segment).probation;
    if (probation.declared != latest[one.segment]) allow_for(one, probation);
  }
  std::vector<Route> passed;
  for (const auto& [segment, since] : latest) {
    Probation& probation = account_of(segment).probation;
    probation.declared = since;
    if (now >= probation.until) passed.push_back(segment);
  }
  // Four half-lives leave too little to matter, and a probation's length without a relapse forgives the earlier ones.
  std::erase_if(accounts_, [&](const auto& entry) {
    const Account& account = entry.second;
    const Instant offended = std::max({account.strikes.updated, account.failures.updated, account.probation.until});
    return !latest.contains(entry.first) &&
           now > offended + std::max<Duration>(4 * limits::kPenaltyHalfLife, account.probation.length);
  });
  return passed;
}

void Penalty::resume(const Route& subject, const Probation& probation) {
  Probation& present = account_of(subject).probation;
  if (probation.until >= present.until) present = probation;
}

void Penalty::forgive(const Route& part, Instant until) {
  for (auto& [subject, account] : accounts_) {
    const Instant offended = std::max({account.strikes.updated, account.failures.updated, account.last_verdict});
    if (offended <= until && verdict::holds_part(subject, part))
      account = {.probation = {.until = clock_.now(), .declared = account.probation.declared}};
  }
}

void Penalty::clear() {
  std::erase_if(accounts_, [](const auto& one) { return one.second.probation.declared == 0; });
  for (auto& [subject, account] : accounts_) account = {.probation = account.probation};
}

std::optional<Instant> Penalty::only_overdrawn_since(const Route& segment) const {
  const auto account = accounts_.find(segment);
  return account == accounts_.end() ? std::nullopt : account->second.only_overdrawn_since;
}

bool Penalty::is_unstable_for_cuts(const Route& link) const {
  const auto account = accounts_.find(link);
  if (account == accounts_.end() || account->second.episode > limits::kVerdictPenalty) return false;
  const double cuts = account->second.cuts.at(clock_.now());
  return cuts > 0.5 && of(link) - cuts <= limits::kVerdictPenalty;
}

Probation Penalty::probation_of(const Route& subject) const {
  const auto account = accounts_.find(subject);
  return account == accounts_.end() ? Probation() : account->second.probation;
}

bool Penalty::is_on_probation(const Route& subject) const { return clock_.now() < probation_of(subject).until; }

bool Penalty::is_lossy_for(const Route& subject, Duration time) const {
  return clock_.now() + time < probation_of(subject).lossy_until;
}

double Penalty::of(const Route& subject) const {
  const auto account = accounts_.find(subject);
  return account == accounts_.end()
             ? 0
             : account->second.strikes.at(clock_.now()) + account->second.failures.at(clock_.now());
}

}  // namespace tallymesh::audit
