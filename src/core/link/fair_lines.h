// The frames that wait for a busy link, in a line for each origin. The line that has been served least goes first, and
// the one that asks for most gives way when there is no room: start-time fair queueing (Goyal, Vin and Cheng, 1996).
#pragma once

#include <functional>
#include <list>

#include "base/hash_map.h"
#include "base/pacing.h"

namespace tallymesh::link {

// What a queue is fair between: ingresses, with each one's ongoing flows apart from its new ones.
struct Origin {
  RouterId router;
  bool ongoing = false;
  uint8_t hops = 0;  // that this packet has come from there: no part of the origin's identity

  bool operator==(const Origin& other) const { return key() == other.key(); }
  uint32_t key() const { return 2 * number(router) + ongoing; }
  // What a byte costs it. New flows get their due as long as the mean flow has this many packets.
  uint64_t price() const { return ongoing ? 1 : 16; }
};

class FairLines {
 public:
  struct Waiting {
    Buffer frame;
    uint32_t data_bytes = 0;
    uint32_t load = 0;  // what it counts toward the capacity; without any it is never dropped
    uint8_t hops = 0;
    Instant since{};
  };

  void add(Instant now, Origin origin, Bytes frame, size_t data_bytes, size_t load);
  // What these two return is valid until the next call. The first needs a frame to be waiting.
  const Waiting& serve(Instant now);
  // Never leaves ongoing flows with less load than their `reserve`. Null if nothing can be dropped.
  const Waiting* drop(uint64_t reserve);
  // The link has room for everyone again, so no one owes anything.
  void forgive();

  bool empty() const { return lines_.empty(); }
  bool has_line(Origin origin) const { return std::ranges::count(lines_, origin, &Line::origin) > 0; }
  uint64_t load() const { return load_; }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Line& line : lines_) {
      for (const Waiting& waiting : line.frames) visit(Bytes(waiting.frame));
    }
  }

 private:
  using Frames = std::list<Waiting>;
  static constexpr size_t kMostRivals = 8;
  using Rivals = absl::InlinedVector<Frames::iterator, kMostRivals>;  // newest first
  // A turn is a place in the order of service: the price of all that the origin was served before.
  struct Line {
    Origin origin;
    uint64_t first_turn = 0;
    uint64_t last_turn = 0;
    Instant since{};  // of its first frame
    uint64_t load = 0;
    Frames frames;
  };

  Line& line_of(Origin origin);
  static Rivals rivals_in(Line& line);
  static void keep_busiest_branch(Rivals& rivals);
  const Waiting& remove(Line& line, Frames::iterator which);

  std::vector<Line> lines_;  // none is empty
  Frames spare_;
  uint64_t load_ = 0;
  uint64_t ongoing_load_ = 0;
  uint64_t turn_ = 0;
  HashMap<uint32_t, uint64_t> next_turns_;  // of origins whose lines have emptied
};

}  // namespace tallymesh::link
