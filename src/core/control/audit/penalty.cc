#include "control/audit/penalty.h"

#include "base/invariant.h"
#include "control/ledger/naming.h"

namespace tallymesh::audit {

using verdict::Verdict;

namespace {

// A link's failure is noticed only after its dead time, so an order that was signed in between covers it.
constexpr Duration kFailureUnnoticed = 1s;

// An offence during a probation begins it again. Only one after it is a relapse.
void begin(Probation& probation, Duration first, Instant from) {
  probation.verdicts += probation.verdicts == 0 || from >= probation.until;
  probation.length = first * (int64_t{1} << std::min(probation.verdicts - 1, limits::kMostDoublings));
  probation.until = std::max(probation.until, from + probation.length);
}

}  // namespace

double Penalty::Figure::at(Instant now) const { return value * faded(now - updated, limits::kPenaltyHalfLife); }

void Penalty::Figure::add(Instant now, double amount) {
  value = at(now) + amount;
  updated = now;
}

// Nothing may be added to `when`, which can be the end of time.
bool Penalty::Account::has_offended_after(Instant when) const {
  const Instant failed = cuts.value > 0 ? std::max(cuts.updated, failures.last_offence) : failures.last_offence;
  return (strikes.value > 0 && strikes.updated > when) || (failures.value > 0 && failed - kFailureUnnoticed > when) ||
         outages.last_failure() > when || probation.offended > when;
}

std::optional<Offence> Penalty::Account::score(Offence offence, Instant when, Instant now) {
  const Weight weight = sanction_for(offence).weight;
  if (weight == Weight::kDecisive) return offence;
  if (weight == Weight::kEpisode) return score_failure(when, now);
  Instant& last = strikes.last_offence;
  if (when - limits::kStrikeSpacing < last && last < when + limits::kStrikeSpacing) return std::nullopt;
  last = when;
  if (weight == Weight::kCut) {
    failures.add(now, 1);
    cuts.add(now, 1);
    return as_a_whole(now);
  }
  strikes.add(now, 1);
  return strikes.value > limits::kVerdictPenalty ? offence : as_a_whole(now);
}

// One fault may fail a link twice, so an episode counts once. But a link that is down needs no excuse, and one that is
// reset after every drop must not have its victims back in half a minute.
std::optional<Offence> Penalty::Account::score_failure(Instant when, Instant now) {
  Instant& last = failures.last_offence;
  if (when - limits::kStall < last) return std::nullopt;
  if (when - limits::kEpisodeGap <= std::exchange(last, when))
    return ++episode > limits::kVerdictPenalty ? std::optional(Offence::kFlapping) : std::nullopt;
  episode = 1;
  failures.add(now, limits::kFailurePenalty);
  return as_a_whole(now);
}

std::optional<Offence> Penalty::Account::as_a_whole(Instant now) const {
  return total(now) > limits::kVerdictPenalty ? std::optional(Offence::kFailure) : std::nullopt;
}

Penalty::Account& Penalty::account_of(Route subject) {
  INVARIANT(subject.size() >= 2 && (subject.front() == self_ || subject.back() == self_));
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

void Penalty::report(const Route& subject, Offence offence, Instant when, Shown shown, Instant ended) {
  if (!is_fit_to_judge(when, shown)) return;
  Account& account = account_of(subject);
  const auto decisive = account.score(offence, when, clock_.now());
  if (!decisive) return;
  const Weight weight = sanction_for(offence).weight;
  const Instant last =
      weight == Weight::kEpisode || weight == Weight::kCut ? when - kFailureUnnoticed : std::min(ended, clock_.now());
  account.probation.offended = std::max(account.probation.offended.value_or(last), last);
  give_verdict(subject, account, *decisive);
}

void Penalty::report(const Route& subject, const Outage& outage) {
  if (heeds(outage) && account_of(subject).outages.add(outage))
    report(subject, Offence::kBlackouts, outage.failed, Shown::kByWaiting, outage.failed);
}

void Penalty::give_verdict(const Route& subject, Account& account, Offence offence) {
  const Instant now = clock_.now();
  const Sanction sanction = sanction_for(offence);
  const bool is_overdraft =
      offence == Offence::kTooManyOutages || (offence == Offence::kBlackouts && subject.size() > 2);
  if (!is_overdraft) {
    account.only_overdrawn_since.reset();
  } else if (now >= account.probation.until) {
    account.only_overdrawn_since = now;
  }
  begin(account.probation, sanction.probation, now);
  if (sanction.verdict == Verdict::kLossy) account.probation.lossy_until = account.probation.until;
  declare_(subject, sanction.verdict, sanction.reason);
}

// The declaration may be all that is left of it, as after the loss of a disk. Offences may then have begun the
// probation again at any time until this boot. One that the ledger has made by itself names no probation.
void Penalty::allow_for(const verdict::Declaration& declaration, Probation& probation) const {
  const Instant now = clock_.now();
  const Instant since = clock_.instant_of(verdict::signing_of(declaration.since, declaration.shift, clock_).latest) +
                        verdict::kDeclaredAhead;
  const bool is_lossy = declaration.verdict == Verdict::kLossy;
  // One that this start has signed may only repeat a verdict, and then dates no offence.
  const Instant signed_by = std::min(now, since - limits::kDelta * 1s);
  if (!probation.offended || signed_by <= booted_)
    probation.offended = std::max(probation.offended.value_or(signed_by), signed_by);
  if (declaration.probation == 0s) {
    if (now >= probation.until)
      begin(probation, is_lossy ? limits::kLongProbation : limits::kShortProbation, std::min(now, since));
    return;
  }
  // A review comes up to a second after the end, and must not lift it later than a whole probation after the boot.
  const Instant until = std::clamp(since - verdict::kDeclaredAhead, booted_ - 1s, now) + declaration.probation;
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
    return !latest.contains(entry.first) && account.outages.last_failure() < now - Outages::kMemory &&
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
    if (!verdict::holds_part(subject, part) || account.has_offended_after(until)) continue;
    const Probation old = account.probation;
    account = {
        .probation = {.until = std::min(old.until, clock_.now()), .declared = old.declared, .offended = old.offended}};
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
  return account == accounts_.end() ? 0 : account->second.total(clock_.now());
}

}  // namespace tallymesh::audit
