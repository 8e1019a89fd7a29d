// What a worker still asks of the control plane, and waits for. The answer may take a search or a key exchange, so
// these work only on one thread. Each is to become a part of the table, with an event for a miss. Never add one.
#pragma once

#include <absl/functional/function_ref.h>

#include "boundary/outcomes.h"
#include "wire/certificate.h"
#include "wire/ip.h"

namespace tallymesh::forward {

enum class Source {
  kOwn,       // the ingress's, or nobody's
  kAnothers,  // customers may have the packet, but the host itself may not
  kForged,    // nobody may
};

}  // namespace tallymesh::forward

namespace tallymesh::boundary {

// A route in an answer is valid until the next question.
class Questions {
 public:
  struct Choice {
    const Route& route;  // empty if there is none
    count::BucketId bucket;
  };
  enum class Protection : uint8_t { kNone, kProtected, kRescued };
  struct Flow {
    RouterId egress;
    CustomerId customer;
    uint32_t hash;
  };
  using SendCopy = absl::FunctionRef<void(const Route& route, size_t length)>;

  // For a customer's packet, in this order. The first must come while the host still has it in hand.
  virtual wire::NextHops next_hops(const wire::IpHeader& header) = 0;
  // It fetches ahead for the next, and that for the one after: see base/prefetch.h.
  virtual std::optional<RouterId> egress_of(const wire::IpHeader& header, const wire::NextHops& next_hops) = 0;
  virtual void prefetch(const Flow& flow) const = 0;
  virtual Choice steer(const Flow& flow, size_t bytes) = 0;
  virtual Protection protection_of(const Flow& flow, const wire::IpHeader& header, Bytes packet) = 0;
  // The chosen route, or its backup.
  virtual const Route& route_for(const Route& chosen, count::BucketId bucket) = 0;
  virtual void for_each_copy(const Flow& flow, size_t bytes, SendCopy send) = 0;

  // As Host::is_own.
  virtual bool is_own(const wire::Address& address) const = 0;
  // Of a packet that is about to be delivered.
  virtual forward::Source source_of(Bytes packet, RouterId ingress) = 0;
  // Only then need Carried and ProbePassed be told.
  virtual bool watches_drains() const = 0;
  // Only then need reports be shown to the segments' counters.
  virtual bool sees_outage() const = 0;

 protected:
  ~Questions() = default;
};

}  // namespace tallymesh::boundary
