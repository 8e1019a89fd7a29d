// The frames that wait for a busy link, by ingress. The ingress that has been served least goes first, and the one that
// asks for most gives way when there is no room: start-time fair queueing (Goyal, Vin and Cheng, 1996).
//
// An ingress's victims have lines of their own within its share, and may raise that share. But only it knows whether
// its claims are true, so they raise it to a third of the link at most, and only at the cost of ingresses that ask for
// more than an equal part.
#pragma once

#include <array>

#include "base/hash_map.h"
#include "crypto/fast.h"
#include "dataplane/link/codel.h"
#include "dataplane/link/waiting.h"

namespace tallymesh::link {

class FairQueue {
 public:
  using Waiting = link::Waiting;
  // A frame that has left its line, valid until the next add(). Null if there is none.
  struct Served {
    Waiting* waiting = nullptr;
    CoDel* codel = nullptr;  // its line's
    bool is_last = false;
  };

  explicit FairQueue(const crypto::Secret& secret) : lots_(secret) {}

  // The caller fills in the rest.
  Waiting& add(Instant now, const Origin& origin, Bytes frame, size_t load);
  // Whether a queue that CoDel keeps short still holds several frames.
  void set_wide(bool is_wide) { is_wide_ = is_wide; }
  // After add(), on a thin link. Then an ingress's claimed weigh less while its rescued offer more than they do: with
  // equal parts, a victim would lose more for having been rescued.
  void count_offer(const Origin& origin, size_t load);
  // The frame whose turn it is, unless it needs more than that room in a datagram. One that is stale, now that the
  // link has `sent` so many bytes, needs no turn, and costs none, as the caller will drop it.
  Served serve(size_t room, uint64_t sent);
  // From the ingress, and then its line, that is furthest beyond its part. Null if nothing can be dropped.
  const Waiting* drop();
  // The link has room for everyone again, so no one owes anything.
  void forgive() { ++era_; }

  // See base/prefetch.h.
  void prefetch() const;
  bool empty() const { return busy_.empty(); }
  bool has_line(const Origin& origin) const;
  uint64_t load() const { return load_; }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Share* share : busy_) share->for_each(visit);
  }
  // Only the packets of that ingress.
  template <typename Visit>
  void for_each_of(RouterId ingress, Visit visit) const {
    for (const uint8_t hops : {1, 2}) {
      const auto share = shares_.find(key_of({.router = ingress, .hops = hops}));
      if (share != shares_.end()) share->second->for_each(visit);
    }
  }

 private:
  using Rivals = absl::InlinedVector<Waiting*, limits::kDropRivals>;  // oldest first
  enum Kind : uint8_t { kOthers, kClaimed, kRescued, kKinds };
  using Weights = std::array<double, kKinds>;  // how many bytes count as one
  // A turn is a place in the order of service: what all the bytes that were served before count for.
  struct Line {
    uint64_t turn = 0;  // among the lines of its share
    uint64_t load = 0;
    WaitingList frames;
    Waiting* expedited = nullptr;  // the first such frame
    CoDel codel;

    bool is_due(uint64_t sent) const;
  };
  // All that one ingress has waiting.
  struct Share {
    uint64_t turn = 0;
    uint64_t era = 0;        // of the turn
    uint64_t line_turn = 0;  // of its line that was served last
    std::array<Line, kKinds> lines;
    uint64_t served_claimed = 0;  // its part of served_[kClaimed], when that had been halved `halvings` times
    uint64_t asked = 0;           // all its bytes that have had to wait, halved likewise
    uint64_t halvings = 0;
    std::array<uint32_t, kKinds> offered{};  // bytes, of late: see count_offer()
    uint64_t excess = 0;                     // of those, beyond an equal part of the link: a leaky bucket
    uint64_t offered_at = 0;                 // served_ever_, at the last of them

    uint64_t turns_for(Kind kind, uint64_t cost) const;
    bool empty() const;
    bool is_due(uint64_t sent) const;
    Kind next_to_serve(uint64_t sent) const;
    Kind next_to_lose(const Weights& weights) const;
    uint64_t last_turn(const Weights& weights) const;
    void for_each(auto& visit) const {
      for (const Line& line : lines) {
        for (const Waiting* at = line.frames.first; at; at = at->after)
          wire::visit_frame(visit, at->frame, at->origin.metadata);
      }
    }
  };

  static Kind kind_of(const Origin& origin);
  static uint64_t within_share(Kind kind, uint64_t cost);
  Weights weights() const;
  Weights weights_of(const Share& share, Weights common) const;
  static bool is_below(uint64_t theirs, double part, uint64_t rest);
  bool are_the_rescued_short() const;
  bool is_short(const Share& claimant) const;
  bool is_modest(const Share& share) const;
  uint64_t askers() const { return std::max({askers_[0], askers_[1], uint64_t{1}}); }
  uint64_t excess_of(const Share& share) const;
  uint64_t faded(const Share& share, uint64_t bytes) const;
  void fade(Share& share);
  void count_served(Share& share, uint64_t load);
  static uint32_t key_of(Origin origin);
  static Rivals rivals_in(Line& line);
  static void keep_busiest_branch(Rivals& rivals);
  static double spared_below(const Rivals& rivals);
  Waiting* draw(Rivals rivals) const;
  Waiting& remove(Share& share, Line& line, Waiting* which);

  crypto::ShortMac lots_;
  HashMap<uint32_t, std::unique_ptr<Share>> shares_;
  std::vector<Share*> busy_;  // those that hold frames
  WaitingRoom room_;
  uint64_t turn_ = 0;  // of the share that was served last
  uint64_t load_ = 0;
  std::array<uint64_t, kKinds> served_{};  // bytes, of late: see count_served()
  uint64_t halvings_ = 1;                  // of those
  std::array<uint64_t, 2> askers_{};       // ingresses that have had to wait: since the last halving, and before it
  uint64_t served_ever_ = 0;
  uint64_t era_ = 0;
  bool is_wide_ = false;
};

}  // namespace tallymesh::link
