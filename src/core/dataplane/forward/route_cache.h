// An ingress's routes, as the control plane has last sent them: see boundary/routes.h. An egress with one bucket has
// one cache line, which holds its route and its counts. One with more has another line for each.
//
// An outdated entry serves on until its miss is answered, if it is in use and its routes still work. So a busy control
// plane holds up no flow that it has nothing better for.
#pragma once

#include <functional>

#include "base/pacing.h"
#include "boundary/routes.h"
#include "boundary/table.h"

namespace tallymesh::forward {

class RouteCache {
 public:
  using Tell = std::function<void(const boundary::Miss&)>;
  struct Choice {
    const Route& route;  // empty if there is none. Valid until the next command
    count::BucketId bucket;
  };
  enum class Protection : uint8_t { kNone, kProtected, kRescued };

  RouteCache(const Clock& clock, boundary::Table table, Tell tell)
      : clock_(clock), table_(table), tell_(std::move(tell)) {}

  void set_revision(uint32_t revision) { revision_ = revision; }
  void set(const boundary::SetRoutes& routes);
  void outdate(RouterId egress) {
    if (number(egress) < entries_.size()) entries_[number(egress)].as_of = 0;
  }
  // It lasts until the next call of anything here.
  const boundary::Usage& take_usage();

  // Two steps ahead of the next: see base/prefetch.h.
  void prefetch(RouterId egress) const { prefetch_line(entries_.data(), number(egress) * sizeof(Entry)); }
  void prefetch(RouterId egress, uint32_t flow) const {
    if (number(egress) >= entries_.size()) return;
    const Entry& entry = entries_[number(egress)];
    if (entry.mask != 0) prefetch_line(entry.ways, (flow & entry.mask) * sizeof(Line));
    if (entry.has_claims) details_.prefetch(egress);
  }
  // However old the entry is.
  std::optional<RouterId> first_hop_of(RouterId egress, uint32_t flow) {
    const Route& route = entry_for(egress).way(flow).route;
    return route.size() > 1 ? std::optional(route[1]) : std::nullopt;
  }
  // Whether packets can be sent there. If not, that has been told.
  bool serves(RouterId egress) {
    return (number(egress) < entries_.size() && entries_[number(egress)].as_of == revision_ &&
            !entries_[number(egress)].is_timed) ||
           serves_on(egress);
  }
  // These two only if it does. The first counts the packet.
  Choice take(RouterId egress, uint32_t flow, size_t bytes) {
    Entry& entry = entries_[number(egress)];
    count::BucketId id = boundary::bucket_of(flow);
    if (entry.way(id).is_split) id = boundary::bucket_of(id + entry.turn++ % limits::kMostWays);
    Way& way = entry.way(id);
    way.bytes += bytes + way.overhead;
    ++entry.packets;
    return {way.route, id};
  }
  Protection protection_of(RouterId egress, CustomerId customer, uint32_t flow) {
    return entries_[number(egress)].has_claims ? by_claims(egress, customer, flow) : Protection::kNone;
  }

 private:
  static constexpr uint8_t kIdleRounds = 4;

  struct Way {
    Route route;
    uint64_t bytes = 0;
    uint16_t overhead = 0;
    bool is_split = false;
  };
  struct alignas(kCacheLine) Line : Way {};
  struct alignas(kCacheLine) Entry : Way {
    uint8_t mask = 0;  // of a bucket's id. Unless it is 0, the ways are elsewhere
    uint8_t turn = 0;
    uint8_t idle_rounds = kIdleRounds;
    bool has_claims : 1 = false;
    bool is_timed : 1 = false;
    bool is_asked : 1 = false;
    bool serves_meanwhile : 1 = false;
    uint32_t as_of = 0;  // a revision
    uint32_t packets = 0;
    Line* ways = nullptr;

    Way& way(size_t id) { return mask == 0 ? static_cast<Way&>(*this) : ways[id & mask]; }
  };
  static_assert(sizeof(Entry) == kCacheLine);
  struct Claim : boundary::SetRoutes::Claim {
    uint32_t told_in = 0;  // a round
  };
  // Of an entry that has several buckets, claims or an end.
  struct Details {
    std::vector<Line> ways;
    std::vector<Claim> claims;
    Instant until{};
  };

  Entry& entry_for(RouterId egress);
  bool serves_on(RouterId egress);
  bool works(Entry& entry) const;
  Protection by_claims(RouterId egress, CustomerId customer, uint32_t flow);

  std::vector<Entry> entries_;  // by egress
  uint32_t revision_ = 1;
  uint32_t round_ = 1;
  HashMap<RouterId, Details> details_;
  const Clock& clock_;
  boundary::Table table_;
  Tell tell_;
  std::vector<boundary::Usage::Flow> claimed_;  // in this round
  boundary::Usage usage_;
};

// Which packets the control plane is told of, so that it can send copies of them.
class Sampler {
 public:
  void set(const boundary::SetSampling& sampling);
  bool takes(Instant now, RouterId egress, const count::Sender& sender) {
    return !rules_.empty() && has_room(now, egress, sender);
  }

 private:
  struct Rule : boundary::SetSampling::Rule {
    std::array<TokenBucket, 3> budgets;  // for ordinary packets, protected ones, and the victims'
  };

  bool has_room(Instant now, RouterId egress, const count::Sender& sender);

  std::vector<Rule> rules_;
};

}  // namespace tallymesh::forward
