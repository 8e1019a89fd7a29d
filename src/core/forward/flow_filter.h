// Tells the packets of an ongoing flow from the first of a new one, in fixed memory. Queues keep the two apart, so
// that on a full link a storm of new flows cannot starve the connections that are under way.
#pragma once

#include <cstdint>
#include <vector>

namespace tallymesh::forward {

class FlowFilter {
 public:
  // A flow earns credit with each packet, and loses its slot only when as many strangers have come by.
  bool is_ongoing(uint32_t flow) {
    uint32_t& slot = slots_[flow / kCredits % kSlots];
    const uint32_t credit = slot % kCredits;
    const bool is_known = knows(flow);
    if (is_known) {
      slot += credit + 1 < kCredits;
    } else {
      slot = credit > 0 ? slot - 1 : flow - flow % kCredits;
    }
    return is_known;
  }

  bool knows(uint32_t flow) const { return slots_[flow / kCredits % kSlots] / kCredits == flow / kCredits; }

 private:
  static constexpr uint32_t kSlots = 8192;
  static constexpr uint32_t kCredits = 16;
  std::vector<uint32_t> slots_ = std::vector<uint32_t>(kSlots);
};

}  // namespace tallymesh::forward
