// The verdicts in force, by the routers that they are on: all that forwarding needs of a ledger. It holds no record,
// key or signature, and can only be read. Each holds for both directions of its link or segment.
#pragma once

#include <array>

#include "base/segments.h"

namespace tallymesh::verdict {

// From the mildest to the gravest. No record holds the first: see audit/admissions.h.
enum class Verdict : uint8_t { kCongested, kUnstable, kLossy, kAccused, kConvicted };
constexpr bool is_blame(Verdict verdict) { return verdict >= Verdict::kAccused; }

class Verdicts {
 public:
  // The gravest verdict on just this router, link or segment.
  std::optional<Verdict> verdict_on(std::span<const RouterId> routers) const;
  // The gravest verdict on any part of the route, its end routers included.
  std::optional<Verdict> worst_in(std::span<const RouterId> route) const;
  bool is_convicted(RouterId router) const { return verdict_on(std::array{router}) == Verdict::kConvicted; }
  bool is_accused(RouterId a, RouterId b) const { return verdict_on(std::array{a, b}) == Verdict::kAccused; }
  // Whether the route crosses an accused link or segment, or a convicted router in transit.
  bool bars(std::span<const RouterId> route) const;
  // The routers, links and segments that do so.
  const std::vector<Route>& blamed() const { return blamed_; }

 private:
  friend class ExcludedSet;

  void enter(const Route& routers, Verdict verdict);

  SegmentIndex<Verdict> verdicts_;
  SegmentIndex<Verdict> blame_;  // the part of those that every packet is checked against
  std::vector<Route> blamed_;
};

// A finding on so many accusations has over 3 kB, and takes a millisecond to check. It is offered, and not sent
// unasked.
constexpr bool is_large_finding(size_t accusations) { return accusations > 8; }

}  // namespace tallymesh::verdict
