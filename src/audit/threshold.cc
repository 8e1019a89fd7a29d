#include "audit/threshold.h"

#include <cmath>

namespace tallymesh::audit {
namespace {

// Twice the 1% that congestion is expected to lose, and the most that still lets a 2% dropper stand out from it.
constexpr double kAllowedLoss = TALLYMESH_ALLOWED_LOSS;
// Were losses independent and at the allowance, chance would pass these about once in 10^9 intervals.
constexpr double kDeviations = 6;
constexpr double kFewPackets = 6;

}  // namespace

Difference compare(std::span<const uint64_t> sent, std::span<const uint64_t> received) {
  size_t common = 0;
  for (size_t ours = 0, theirs = 0; ours < sent.size() && theirs < received.size();) {
    const uint64_t a = sent[ours];
    const uint64_t b = received[theirs];
    common += a == b;
    ours += a <= b;
    theirs += b <= a;
  }
  return {sent.size(), sent.size() - common, received.size() - common};
}

// Congestion loses packets, but never alters or invents one.
bool is_too_much(const Difference& difference) {
  const double expected = kAllowedLoss * static_cast<double>(difference.sent);
  const double margin = kDeviations * std::sqrt(expected * (1 - kAllowedLoss)) + kFewPackets;
  return difference.surplus > 0 || static_cast<double>(difference.missing) > expected + margin;
}

}  // namespace tallymesh::audit
