// A set of routers as a bit for each id. A tree of them would cost a cache miss at each level.
#pragma once

#include "base/types.h"

namespace tallymesh {

class RouterSet {
 public:
  // Returns whether it was in the set.
  bool exchange(RouterId router, bool is_in) {
    if (has(router) == is_in) return is_in;
    if (number(router) >= bits_.size()) bits_.resize(number(router) + 1);
    bits_[number(router)] = is_in;
    is_in ? ++size_ : --size_;
    return !is_in;
  }
  bool has(RouterId router) const { return number(router) < bits_.size() && bits_[number(router)]; }
  size_t size() const { return size_; }

 private:
  std::vector<bool> bits_;
  size_t size_ = 0;
};

}  // namespace tallymesh
