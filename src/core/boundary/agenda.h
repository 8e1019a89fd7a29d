// When each segment's account is next kept. Most segments are idle, and those wait here without being looked at.
#pragma once

#include <map>

#include "base/limits.h"

namespace tallymesh::count {

struct Segment;

class Agenda {
  // One that has left leaves a null. Unlike a list, this shows which segments come next, so they can be fetched ahead.
  struct Queue {
    std::vector<Segment*> places;
    size_t waiting = 0;
  };

 public:
  // A segment's place, from its admission until it is destroyed. The agenda must outlive it.
  class Place {
   public:
    Place() = default;
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    // For the next tick.
    void wake() {
      if (is_asleep_) move(*queue_->places[at_], agenda_->next(), false);
    }

   private:
    friend Agenda;
    void leave();

    Agenda* agenda_ = nullptr;
    Queue* queue_ = nullptr;
    uint32_t at_ = 0;
    bool is_asleep_ = false;
  };

  void add(Segment& segment);
  // Until the last tick that begins before then, or until it is woken.
  void sleep(Segment& segment, Instant until);

  void begin_tick(Instant now);
  // The segments that have yet to have their turn in this tick.
  size_t waiting() const { return queues_[turn_].waiting; }
  // The first of those. Unless one is put to sleep, it has a turn in the next tick too.
  std::vector<Segment*> take_turns(size_t most);

 private:
  Queue& next() { return queues_[1 - turn_]; }
  static void move(Segment& segment, Queue& to, bool is_asleep);

  std::array<Queue, 2> queues_;  // of this tick and the next
  size_t turn_ = 0;
  size_t taken_ = 0;                 // of this tick's places
  std::map<int64_t, Queue> asleep_;  // by their time, in ticks
};

}  // namespace tallymesh::count
