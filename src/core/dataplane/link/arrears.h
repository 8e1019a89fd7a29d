// Whether a wire falls behind with what it is sent. Loss and delay may be another's doing, or a fault's, and are then
// made good by repair and patience. Only a wire that is full of our own traffic cannot catch up.
#pragma once

#include "base/limits.h"

namespace tallymesh::link {

// What ACKs told that was new, and what they left open.
struct Progress {
  int64_t arrived = 0;  // datagrams
  size_t arrived_bytes = 0;
  size_t largest_arrived = 0;
  int64_t lost = 0;                       // less those that turn out to have been overtaken
  Duration round_trip = Duration::max();  // the shortest that was measured
  size_t received_bytes = 0;              // on the wire, of use or not. Only an ACK with gaps tells that,
  Duration received_in{};                 // and for the time since the last that did
  size_t waiting_bytes = 0;               // without an ACK
  Duration oldest_wait{};
};

// About a round trip and an ACK's delay.
struct Round : Progress {
  void add(const Progress& progress);
  // Bytes a second. Amid loss, much of that is repeats, and pieces of trains that stay incomplete.
  double carried() const;
  // Only small datagrams arrive, and hardly anything of the repairs. That is a filter, which no lower rate would help.
  bool has_only_scraps() const;
  // More than a sound wire's burst.
  bool is_losing() const { return lost >= std::max<int64_t>(5, arrived / 9); }

  Duration length{};
  size_t repair_bytes = 0;
  size_t smallest_repair = SIZE_MAX;
  int64_t first_repairs = 0;  // as `lost`, but later, and so never for a datagram that was only overtaken
};

class Arrears {
 public:
  static constexpr Duration kWireQueue = 15ms;  // a round trip that has grown by this much shows a queue

  // `queue` is how much longer than usual the round trip was, and `rise` how much longer than in the last round.
  bool falls_behind(const Round& round, Duration queue, Duration rise);

 private:
  bool queue_grows(const Round& round, Duration queue, Duration rise);

  double usual_ = 0;  // bytes a second that the wire has carried of late
  int rises_ = 0;     // rounds in a row in which the round trip grew
  Duration climb_{};  // how far it has grown by degrees
  bool seemed_behind_ = false;
};

}  // namespace tallymesh::link
