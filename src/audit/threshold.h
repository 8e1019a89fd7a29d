// The whole of the judge: how far the two ends' sets may differ before the segment is accused.
#pragma once

#include <cstdint>
#include <span>

namespace tallymesh::audit {

struct Difference {
  uint64_t sent = 0;
  uint64_t missing = 0;  // sent, and not received
  uint64_t surplus = 0;  // received, and not sent
};

// Of two sorted multisets.
Difference compare(std::span<const uint64_t> sent, std::span<const uint64_t> received);

bool is_too_much(const Difference& difference);

}  // namespace tallymesh::audit
