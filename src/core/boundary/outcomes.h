// What an ingress's tallies tell whoever chooses routes, and the audit. They ask nothing back.
#pragma once

#include "wire/packet.h"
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

// Whose packet it is.
struct Sender {
  CustomerId customer{};
  BucketId bucket = kNoBucket;
  bool is_copy = false;  // or a probe: an empty packet that makes the egress report
  bool ecn_capable = false;
  wire::Class traffic_class = wire::Class::kOrdinary;
  uint32_t flow = 0;
  uint16_t length = 0;      // of the payload
  bool is_rescued = false;  // only if it is protected
  uint8_t rank = 0;
  bool holds_resends = false;  // see forward/resends.h
};

struct Damage {
  enum class Kind : uint8_t { kDropped, kAltered, kInvented, kDuplicated };
  Kind kind;
  Sender sender;
  wire::RunId run;
  uint32_t sequence;
  wire::HeaderTime time;
  uint32_t count = 1;               // 0 for a packet that is only overdue
  bool is_owned = false;            // a router says that its queue dropped it, but the next does not bear that out
  bool was_called_altered = false;  // but the real one has come since
  bool is_reported = true;          // else it is missing only in that no report on it came
  bool is_lone = false;             // the packets on both sides of it have arrived, and no queue owns up to it
  bool is_repeated = false;         // so it may have arrived by another way
};

enum class Cause : uint8_t { kUnexplained, kForgery, kLinkFailure, kOverflow };

// A customer's packet that is not known to have arrived, but calls for no trace.
struct WriteOff {
  CustomerId customer;
  BucketId bucket;
  Cause cause;
  bool is_reported;  // as missing
  size_t hop = 0;    // where the link or the queue is on the route
  bool is_protected = false;
};

class DamageListener {
 public:
  virtual void on_damage(const Route& route, const Damage& damage) = 0;
  // Harm to our customers that no trace can show: reordering, delay, or reports that do not come.
  virtual void on_disorder(const Route& route, std::string_view why, bool is_reordering) = 0;
  // The link from route[hop] has failed under our customers' packets.
  virtual void on_link_failure(const Route& route, size_t hop) = 0;
  // Only for the record of who was hurt.
  virtual void on_write_off(const Route& /*route*/, const WriteOff& /*packet*/) {}

 protected:
  ~DamageListener() = default;
};

}  // namespace tallymesh::count
