#include "audit/penalty.h"

#include <cassert>
#include <cmath>

namespace tallymesh::audit {

using verdict::Verdict;

double Penalty::Figure::at(Instant now) const {
  return value * std::exp2(-seconds(now - updated) / seconds(limits::kPenaltyHalfLife));
}

Penalty::Account& Penalty::account_of(Route subject) {
  if (subject.back() == self_) std::ranges::reverse(subject);
  return accounts_[subject];
}

void Penalty::add(const Route& subject, Offence offence, Instant when) {
  assert(subject.size() >= 2 && (subject.front() == self_ || subject.back() == self_));
  const Instant now = clock_.now();
  const bool is_failure = offence == Offence::kFailure;
  Account& account = account_of(subject);
  Figure& figure = is_failure ? account.failures : account.strikes;
  if (figure.last_offence && std::chrono::abs(when - *figure.last_offence) < limits::kOffenceSpacing) return;
  // From Lifeguard: a judge that was itself behind may have been the cause.
  const double weight = strain_.has_lagged_since(when - limits::kOffenceSpacing) ? 0.5 : 1;
  figure = {figure.at(now) + weight * (is_failure ? limits::kFailurePenalty : 1), now, when};

  if (account.strikes.at(now) + account.failures.at(now) <= limits::kVerdictPenalty) return;
  if (is_failure || account.strikes.at(now) <= limits::kVerdictPenalty) {
    put_on_probation(account, limits::kShortProbation, now);
    declare_(subject, Verdict::kUnstable, "it keeps failing");
  } else if (offence == Offence::kWire) {
    put_on_probation(account, limits::kShortProbation, now);
    declare_(subject, Verdict::kLossy, "the wire keeps needing repair");
  } else {
    put_on_probation(account, limits::kLongProbation, now);
    declare_(subject, Verdict::kLossy, "it keeps losing packets or summaries");
  }
}

// An offence during a probation begins it again. Only one after it is a relapse.
void Penalty::put_on_probation(Account& account, Duration first, Instant from) {
  account.verdicts += account.verdicts == 0 || from >= account.until;
  account.probation = first * (int64_t{1} << std::min(account.verdicts - 1, limits::kMostDoublings));
  account.until = std::max(account.until, from + account.probation);
}

std::vector<Route> Penalty::review(std::span<const verdict::Declaration> declared) {
  const Instant now = clock_.now();
  std::vector<Route> passed;
  for (const verdict::Declaration& declaration : declared) {
    Account& account = account_of(declaration.segment);
    // One that dates from before a restart, or that the ledger has made by itself.
    if (std::exchange(account.declared, declaration.since) != declaration.since && now >= account.until) {
      const Duration first = declaration.verdict == Verdict::kLossy ? limits::kLongProbation : limits::kShortProbation;
      put_on_probation(account, first, std::min(now, clock_.instant_of(MeshTime(declaration.since * 1s))));
    }
    if (now >= account.until) passed.push_back(declaration.segment);
  }
  // Four half-lives leave too little to matter, and a probation's length without a relapse forgives the earlier ones.
  std::erase_if(accounts_, [&](const auto& entry) {
    const Account& account = entry.second;
    const Instant offended = std::max({account.strikes.updated, account.failures.updated, account.until});
    return now > offended + std::max<Duration>(4 * limits::kPenaltyHalfLife, account.probation);
  });
  return passed;
}

}  // namespace tallymesh::audit
