// Ranks each packet by how much its customer and its flow have lately sent. No queue can tell either apart, but it
// spares the packets whose rank is well below that of their line. So a small customer or flow does not pay for a surge.
#pragma once

#include <array>
#include <bit>

#include "base/limits.h"
#include "base/prefetch.h"
#include "wire/packet.h"

namespace tallymesh::steer {

class Ranks {
 public:
  // One rank more is eight times the product of the two amounts. So many small flows do not hide a large customer.
  uint8_t add(Instant now, CustomerId customer, uint32_t flow, size_t bytes) {
    if (now >= halved_ + limits::kRecentTime) fade(now);
    const auto units = static_cast<uint32_t>(1 + bytes / kUnitBytes);
    const uint64_t of_customer = customers_[static_cast<size_t>(customer) % kCells] += units;
    const uint32_t of_flow = std::min(flows_[0][flow % kCells] += units, flows_[1][flow / kCells % kCells] += units);
    return static_cast<uint8_t>(std::min<uint64_t>(std::bit_width(of_customer * of_flow) / 3, wire::kHighestRank));
  }
  // See base/prefetch.h.
  void prefetch(CustomerId customer, uint32_t flow) const {
    prefetch_memory(customers_[static_cast<size_t>(customer) % kCells]);
    prefetch_memory(flows_[0][flow % kCells]);
    prefetch_memory(flows_[1][flow / kCells % kCells]);
  }

 private:
  static constexpr size_t kUnitBytes = 32;
  static constexpr size_t kCells = 512;
  using Row = std::array<uint32_t, kCells>;

  void fade(Instant now) {
    const auto halvings = std::min<int64_t>((now - std::exchange(halved_, now)) / limits::kRecentTime, 31);
    for (Row* row : {&customers_, &flows_.front(), &flows_.back()}) {
      for (uint32_t& cell : *row) cell >>= halvings;
    }
  }

  Instant halved_{};
  Row customers_{};
  std::array<Row, 2> flows_{};  // a count-min sketch
};

}  // namespace tallymesh::steer
