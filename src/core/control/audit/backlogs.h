// Summaries that wait for a thin link look, to the ends of their segments, just like summaries that a dropper
// withholds. So both ends of such a link advertise it: the sender how long its summaries wait, and the receiver for how
// long they have kept their share of the link busy. Only the lesser counts, so no router can claim a wait on an idle
// link. Nor does a sender advertise a wait that its link's load cannot explain: that would count for nothing, and where
// routers stall it would keep up a storm. See journal/decisions/the-kick.md.
#pragma once

#include <map>

#include "control/context.h"

namespace tallymesh::audit {

class Backlogs {
 public:
  explicit Backlogs(const control::Context& context) : context_(context) {}

  // A summary has been waiting so long for the link to that neighbour.
  void on_waiting(RouterId neighbor, Duration time);
  void on_queued(RouterId neighbor, size_t bytes);
  void on_arrival(RouterId neighbor, size_t bytes);
  // What this router is to advertise.
  std::vector<routing::Backlog> own() const;
  // For any link in the map, in that direction.
  Duration wait_on(RouterId from, RouterId to) const;

 private:
  // The longest recent time, in a few steps, as each change is news for the whole mesh.
  class Peak {
   public:
    void add(Instant now, Duration time);
    uint8_t seconds_at(Instant now) const;

   private:
    static constexpr std::array<uint8_t, 3> kSeconds{4, 8, 16};  // each stands for more than half of itself
    std::array<Instant, kSeconds.size()> until_{};
  };
  // In which summaries keep their share of a link busy, at the least rate that counts.
  class Spell {
   public:
    void add(Instant now, size_t bytes, uint64_t capacity_bps, Duration most_ahead);
    Duration length_at(Instant now) const { return is_over(now) ? 0s : now - since_; }

   private:
    bool is_over(Instant now) const;

    Instant since_{};
    Instant until_ = Instant::never();
  };
  struct Link {
    Peak waited;
    Peak busy;
    Spell queued;
    Spell arrived;
  };

  routing::Backlog advertised(RouterId router, RouterId neighbor) const;

  const control::Context& context_;
  std::map<RouterId, Link> links_;
};

}  // namespace tallymesh::audit
