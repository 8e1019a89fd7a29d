// Customers also lose packets before an ingress has read them, and after an egress has ticked them off. No tally shows
// that, so it is counted here: by source where the packet is in hand, and else as anybody's.
#pragma once

#include <functional>
#include <optional>

#include "base/hash_map.h"
#include "base/types.h"
#include "wire/ip.h"
#include "wire/status.pb.h"

namespace tallymesh {

class EdgeDrops {
 public:
  // Since the start, of packets whose source nobody has seen. As in pb::CustomerCounts.
  struct Totals {
    uint64_t unread = 0;
    uint64_t undelivered = 0;
  };
  using CustomerOf = std::function<std::optional<std::string>(const wire::Address& source)>;

  static constexpr size_t kMostSources = 4096;  // between two takings: a flood can forge any number

  void on_undelivered(Bytes packet, RouterId ingress);
  // Of the drops since the last call.
  void tell_ingresses(const std::function<void(RouterId ingress, uint32_t packets)>& tell);
  // All that is new since the last call.
  void move_into(pb::CustomerCounts& counts, Totals totals, const CustomerOf& customer_of);

 private:
  HashMap<wire::Address, uint64_t> by_source_;
  HashMap<RouterId, uint32_t> by_ingress_;
  uint64_t of_other_sources_ = 0;
  Totals taken_;
};

}  // namespace tallymesh
