// Summaries that wait for a thin link look, to the ends of their segments, just like summaries that a dropper
// withholds. So both ends of such a link advertise it: the sender how long its summaries wait, and the receiver for how
// long they have kept their share of the link busy. Only the lesser counts, so no router can claim a wait on an idle
// link.
#pragma once

#include <map>

#include "control/context.h"

namespace tallymesh::audit {

class Backlogs {
 public:
  explicit Backlogs(const control::Context& context) : context_(context) {}

  // A summary has been waiting so long for the link to that neighbour.
  void on_waiting(RouterId neighbor, Duration time);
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
  struct Link {
    Peak waited;
    Peak busy;
    Instant busy_since{};
    Instant busy_until = Instant::never();  // by what has arrived, at the least rate that counts
  };

  routing::Backlog advertised(RouterId router, RouterId neighbor) const;

  const control::Context& context_;
  std::map<RouterId, Link> links_;
};

}  // namespace tallymesh::audit
