// The egress's half of each tally: which sequence numbers have come intact by each route.
#pragma once

#include <functional>

#include "base/hash_map.h"
#include "tally/context.h"
#include "wire/report.h"

namespace tallymesh::tally {

class EgressTallies {
 public:
  explicit EgressTallies(Context& context) : context_(context) {}

  // For a packet with a good seal. False if it has come before.
  bool on_packet(const wire::Packet& packet, Duration age, bool is_marked = false);
  void on_forged(const wire::Stamp& stamp);

  void poll(const std::function<void(Bytes report)>& send);

 private:
  struct Gap {
    uint64_t from;
    uint64_t to;
    Instant noticed;
    wire::StampTime since;
  };
  struct Run {
    uint64_t reported = 0;  // all numbers below
    uint64_t next = 0;
    wire::StampTime last_stamp{};
    bool is_asked = false;
    Instant unreported_since{};
    Instant last_report{};
    wire::RunId id{};
    Route route;
    std::vector<Gap> gaps;  // as they opened, until their packets have expired
    Ranges absent;
    wire::Blemishes blemishes;  // but for the missing, which are in `absent`
    Budget early_reports{0.2, 2};
  };
  using Key = std::pair<RouterId, wire::RunId>;

  Run* find(const wire::Stamp& stamp);
  Run* open(const wire::Stamp& stamp);
  static void blemish(Run& run, Ranges& set, uint64_t sequence);
  uint64_t reportable(const Run& run) const;
  bool is_due(Run& run, uint64_t until) const;
  Buffer report(Run& run, uint64_t until);
  void forget_old_gaps(Run& run) const;
  void close(size_t index);

  Context& context_;
  std::vector<Run> runs_;  // a vector, so that reports leave in the same order in every simulation
  HashMap<Key, size_t> index_;
  HashMap<RouterId, size_t> runs_by_ingress_;
};

}  // namespace tallymesh::tally
