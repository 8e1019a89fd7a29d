// What the tallies tell whoever chooses routes. They ask nothing back.
#pragma once

#include "wire/report.h"

namespace tallymesh::count {

// The ingress's own label on a packet, which comes back with the packet's outcome.
using BucketId = uint8_t;
inline constexpr BucketId kNoBucket = UINT8_MAX;

// What became of one customer's packet. There is none for a packet that was on a link when it failed.
struct Outcome {
  enum class Fate : uint8_t { kArrived, kMarked, kCongestion, kLost };
  CustomerId customer;
  BucketId bucket;
  Fate fate;
  uint8_t dropped_at;  // for kCongestion: the position on the route
  uint32_t flow = 0;
  wire::HeaderTime time{};
  bool is_protected = false;
  bool is_drop_eligible = true;
  uint8_t rank = 0;
};

class Observer {
 public:
  virtual void on_outcomes(const Route& route, std::span<const Outcome> outcomes) = 0;
  // The same for one copy of a customer's packet.
  virtual void on_copy(const Route&, const Outcome&) {}
  // A new report has come back along this route, with these notes. It follows the outcomes that it settled.
  virtual void on_report(const Route& route, std::span<const wire::Note> notes) = 0;
  // Fetches ahead for those: see base/prefetch.h.
  virtual void prefetch_report(const Route& /*route*/) const {}

 protected:
  ~Observer() = default;
};

}  // namespace tallymesh::count
