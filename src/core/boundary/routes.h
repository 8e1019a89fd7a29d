// The part of the table by which customers' packets enter and leave. A large mesh has too many routes to keep them all
// up to date, so a worker asks for what it needs with a Miss, and is sent it. It never waits: on one thread the answer
// comes within the call. Each command owns its data, and all go in one queue, in order.
#pragma once

#include <variant>

#include "boundary/outcomes.h"
#include "boundary/prefixes.h"

namespace tallymesh::boundary {

// One customer's packets, or one flow's.
struct Whose {
  CustomerId customer;
  std::optional<uint32_t> flow{};

  bool operator==(const Whose&) const = default;
  bool includes(CustomerId of, uint32_t in) const { return customer == of && flow.value_or(in) == in; }
};

// The id does not change when the buckets are divided.
constexpr count::BucketId bucket_of(uint32_t flow) { return flow % limits::kMostBuckets; }

// All that was sent before is outdated when its revision changes.
struct SetConditions {
  uint32_t routes_revision = 1;
  uint32_t standings_revision = 1;
  bool watches_drains = false;              // only then need Carried and ProbePassed be told
  Instant outage_until = Instant::never();  // only so long need reports be shown to the segments' counters
  Instant rescued_crowded_until = Instant::never();
  Duration keep_longer{};  // than the least, the packets that may have to be resent

  bool operator==(const SetConditions&) const = default;
};

// Everything about one egress.
struct SetRoutes {
  struct Bucket {
    Route route;        // or its backup. Empty if there is none
    uint16_t overhead;  // to count with each packet
    bool is_split;      // its packets take turns in this bucket and the next few
    // A queue on it holds `room` bytes of resends. None are sent if more than `most_resent` are due.
    double room = 0;
    double most_resent = 0;
  };
  // Of packets that are protected in queues.
  struct Claim {
    Whose whose;
    Instant rescued_until;
  };
  // What this way was given since then, and for so many of its flight times before, may be lost or late. That is resent
  // on the new ways, ahead of all later packets: see forward/resends.h.
  struct Left {
    Route way;
    Instant since;
    int flights = 0;
  };

  RouterId egress{};
  absl::InlinedVector<Bucket, 1> buckets{};  // a power of two
  std::vector<Claim> claims{};
  Instant until = Instant::max();  // then it is outdated
  std::vector<Left> left{};
};

struct Outdate {
  RouterId egress;
};

struct SetPrefixes {
  std::shared_ptr<const forward::Prefixes> prefixes;
};

// A worker that runs apart is sent each owner's unasked, and its revision stays. An egress could not wait for one.
struct SetStanding {
  RouterId owner;
  forward::Standing standing;
};

// The one rule for test copies: packets to these egresses are told as Sampled, within a budget.
struct SetSampling {
  struct Rule {
    RouterId egress;
    std::vector<CustomerId> victims;  // they have a budget of their own
  };
  std::vector<Rule> rules;
};

struct SendCopy {
  Route route;
  count::Sender sender;
  Buffer payload;
};

// An empty packet, whose report brings fresh prices.
struct Probe {
  Route route;
};

// Asks for Usage.
struct Collect {};

using RouteCommand =
    std::variant<SetConditions, SetRoutes, Outdate, SetPrefixes, SetStanding, SetSampling, SendCopy, Probe, Collect>;

class Forwarding {
 public:
  virtual void execute(const RouteCommand& command) = 0;
  // Before the commands of a poll.
  virtual void refresh() = 0;
  // After them: sends the tallies' reports and probes.
  virtual void poll() = 0;

 protected:
  ~Forwarding() = default;
};

// It is told once until it is answered, and so must not be dropped.
struct Miss {
  enum class Of : uint8_t { kRoutes, kStanding, kPrefixes };
  Of what;
  RouterId router{};
};

// What has entered since the last.
struct Usage {
  struct Count {
    RouterId egress;
    count::BucketId bucket;
    uint32_t packets;  // an egress's may all be with one of its buckets
    uint64_t bytes;
  };
  // One for each claim that has covered any.
  struct Flow {
    RouterId egress;
    CustomerId customer;
    uint32_t flow;
  };
  std::vector<Count> counts;
  std::vector<Flow> claimed;
};

struct Sampled {
  RouterId egress;
  count::Sender sender;
  Bytes packet;
};

// A packet has come from an ingress that is not certified for its source. Only the first few are told.
struct ForeignSource {
  wire::Address source;
  RouterId ingress;
  RouterId owner;
};

}  // namespace tallymesh::boundary
