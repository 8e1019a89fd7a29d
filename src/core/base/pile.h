// Memory for the packets of one batch. What it hands out stays where it is until it is cleared, and is then used again.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "base/invariant.h"
#include "base/types.h"

namespace tallymesh {

class Pile {
 public:
  static constexpr size_t kLargest = 512 << 10;

  // Not zeroed.
  std::span<uint8_t> take(size_t size) {
    INVARIANT(size <= kLargest);
    if (size > rest_.size()) {
      if (used_ == blocks_.size()) blocks_.push_back(std::make_unique_for_overwrite<Block>());
      rest_ = *blocks_[used_++];
    }
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }

  Bytes copy(Bytes bytes) {
    const auto room = take(bytes.size());
    std::copy_n(bytes.data(), bytes.size(), room.data());
    return room;
  }

  bool holds(Bytes bytes) const {
    return std::ranges::any_of(blocks_, [&](const auto& block) {
      return !std::less()(bytes.data(), block->data()) && std::less()(bytes.data(), block->data() + kLargest);
    });
  }

  void clear() { used_ = 0, rest_ = {}; }

 private:
  using Block = std::array<uint8_t, kLargest>;

  std::vector<std::unique_ptr<Block>> blocks_;
  size_t used_ = 0;
  std::span<uint8_t> rest_;  // of the last that is used
};

}  // namespace tallymesh
