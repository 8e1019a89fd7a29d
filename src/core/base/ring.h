// A first-in, first-out queue in one array. Unlike std::deque it allocates nothing as it moves along, and the few
// entries of a quiet one stay on the same cache lines.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/prefetch.h"

namespace tallymesh {

template <typename T>
class Ring {
 public:
  T& push_back(T value) { return extend() = std::move(value); }
  // By one entry, which holds whatever was there before.
  T& extend() {
    if (size_ == slots_.size()) grow();
    return (*this)[size_++];
  }
  T pop_front() {
    T value = std::move(front());
    first_ = --size_ == 0 ? 0 : first_ + 1;
    return value;
  }

  T& operator[](size_t index) { return slots_[(first_ + index) & mask_]; }
  const T& operator[](size_t index) const { return slots_[(first_ + index) & mask_]; }
  T& front() { return (*this)[0]; }
  const T& front() const { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }
  // Fetches ahead for push_back.
  void prefetch() const {
    if (size_ < slots_.size()) prefetch_memory((*this)[size_]);
  }
  // And for reading so many from the front.
  void prefetch_front(size_t count) const {
    for (size_t at = 0; at < std::min(count, size_); at += std::max<size_t>(1, kCacheLine / sizeof(T)))
      prefetch_memory((*this)[at]);
  }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  void grow() {
    std::rotate(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(first_ & mask_), slots_.end());
    first_ = 0;
    slots_.resize(std::max<size_t>(1, 2 * size_));
    mask_ = slots_.size() - 1;
  }

  std::vector<T> slots_;  // a power of two
  size_t mask_ = 0;
  size_t first_ = 0;
  size_t size_ = 0;
};

}  // namespace tallymesh
