// Every verdict that a router gives on a link or segment without proof, in one table. audit/loss_judge.h finds the
// offences that are a matter of loss, and audit/penalty.h keeps the score.
#pragma once

#include <array>

#include "base/limits.h"
#include "control/ledger/record.h"

namespace tallymesh::audit {

enum class Offence : uint8_t {
  // Loss: audit/loss_judge.cc has the thresholds.
  kSomeLoss,
  kHeavyLoss,
  kHeavyLossNearOutage,
  kLossWithOverflow,
  kSteadyLoss,
  kSteadyLossInShortage,
  kUndeclaredCongestion,
  kOverflowForgotten,
  kCountsLost,
  kUnreachable,
  kSurplus,
  // What audit/account.h sees of a segment's links, and audit/withheld_verdicts.h hears from its other end.
  kTooManyOutages,
  kBlackouts,
  kUsedWhileDown,
  kLossyAtOtherEnd,
  // What a router sees of its own links.
  kBadWire,
  kShortCut,
  kFailure,
  kFlapping,
  kMisrouting,
  kFlooding,
  kTooManyVerdicts,
};

enum class Weight : uint8_t {
  kDecisive,  // the verdict comes at once
  kStrike,    // the third in a few minutes brings it
  kCut,       // weighs as a strike does, but can lead only to `unstable`
  kEpisode,   // likewise, but two are enough, and those that follow each other closely count as one
};

struct Sanction {
  Offence offence;
  Weight weight;
  verdict::Verdict verdict;
  Duration probation;       // the first. Each relapse doubles it
  std::string_view reason;  // for the operator
};

inline constexpr auto kSanctions = [] {
  using enum Offence;
  using enum Weight;
  using enum verdict::Verdict;
  using limits::kLongProbation;
  using limits::kShortProbation;
  return std::to_array<Sanction>({
      {kSomeLoss, kStrike, kLossy, kLongProbation, "it keeps losing packets or summaries"},
      {kHeavyLoss, kDecisive, kLossy, kLongProbation, "too many of its packets are not confirmed"},
      {kHeavyLossNearOutage, kDecisive, kUnstable, kShortProbation, "too many of its packets are not confirmed"},
      {kLossWithOverflow, kDecisive, kLossy, kLongProbation, "it loses 2% of its packets, overflow included"},
      {kSteadyLoss, kDecisive, kLossy, kLongProbation, "it loses packets in every interval"},
      {kSteadyLossInShortage, kDecisive, kUnstable, kShortProbation, "it stalls, and loses packets in every interval"},
      {kUndeclaredCongestion, kDecisive, kLossy, kLongProbation, "it pleads congestion, and does not declare it"},
      {kOverflowForgotten, kDecisive, kUnstable, kLongProbation,
       "it lost packets, and a router in it has lost its counts of overflow"},
      {kCountsLost, kDecisive, kUnstable, kLongProbation,
       "its summaries went unanswered, and then its far end lost the counts"},
      {kUnreachable, kDecisive, kUnstable, kLongProbation, "its links fail whenever a summary is due"},
      {kSurplus, kDecisive, kLossy, kLongProbation, "more packets come out of it than went in"},
      {kTooManyOutages, kDecisive, kUnstable, kLongProbation, "its links keep failing"},
      {kBlackouts, kDecisive, kUnstable, kShortProbation, "it has blacked out again"},
      {kUsedWhileDown, kDecisive, kUnstable, kShortProbation,
       "packets keep arriving by a link that is said to be down"},
      {kLossyAtOtherEnd, kDecisive, kLossy, kLongProbation,
       "its other end finds it lossy, and that verdict does not get through"},
      {kBadWire, kStrike, kLossy, kShortProbation, "the wire keeps needing repair"},
      {kShortCut, kCut, kUnstable, kShortProbation, "it keeps failing"},
      {kFailure, kEpisode, kUnstable, kShortProbation, "it keeps failing"},
      {kFlapping, kDecisive, kUnstable, kLongProbation, "it fails again and again"},
      {kMisrouting, kStrike, kLossy, kLongProbation, "packets keep coming off their route"},
      {kFlooding, kDecisive, kLossy, kLongProbation, "it floods"},
      {kTooManyVerdicts, kDecisive, kLossy, kLongProbation, "its verdicts come too often"},
  });
}();

constexpr const Sanction& sanction_for(Offence offence) { return kSanctions.at(static_cast<size_t>(offence)); }

// Each offence has its row. And promise 1: blame needs a contradiction.
static_assert(std::ranges::all_of(kSanctions, [](const Sanction& row) {
  return &sanction_for(row.offence) == &row && !verdict::is_blame(row.verdict) &&
         row.reason.size() <= limits::kLongestReason;
}));

// How an offence showed. A judge's own lag explains a wait more easily than a count, and no shortage of CPU explains
// loss for ever.
enum class Shown : uint8_t { kByWaiting, kByCounts, kByLasting };

}  // namespace tallymesh::audit
