// When each segment's account is next kept. Most segments are idle, and those wait here without being looked at.
#pragma once

#include <list>
#include <map>

#include "base/limits.h"

namespace tallymesh::tally {

struct Segment;

class Agenda {
  using Queue = std::list<Segment*>;

 public:
  // A segment's place, from its admission until it is destroyed. The agenda must outlive it.
  class Place {
   public:
    Place() = default;
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // For the next tick.
    void wake() {
      if (is_asleep_) agenda_->move(*this, agenda_->next(), false);
    }

   private:
    friend Agenda;
    Agenda* agenda_ = nullptr;
    Queue* queue_ = nullptr;
    Queue::iterator at_;
    bool is_asleep_ = false;
  };

  void add(Segment& segment);
  // Until the last tick that begins before then, or until it is woken.
  void sleep(Segment& segment, Instant until);

  void begin_tick(Instant now);
  // The segments that have yet to have their turn in this tick.
  size_t waiting() const { return queues_[turn_].size(); }
  // One of those. Unless it is put to sleep, it has a turn in the next tick too.
  Segment& take_turn();

 private:
  Queue& next() { return queues_[1 - turn_]; }
  static void move(Place& place, Queue& to, bool is_asleep);

  std::array<Queue, 2> queues_;  // of this tick and the next
  size_t turn_ = 0;
  std::map<int64_t, Queue> asleep_;  // by their time, in ticks
};

}  // namespace tallymesh::tally
