#include "tally/agenda.h"

#include <cassert>

#include "tally/segment.h"

namespace tallymesh::tally {
namespace {

int64_t tick_of(Instant time) { return time.time_since_epoch() / limits::kAccountTick; }

}  // namespace

Agenda::Place::~Place() {
  if (queue_) queue_->erase(at_);
}

void Agenda::move(Place& place, Queue& to, bool is_asleep) {
  to.splice(to.end(), *place.queue_, place.at_);
  place.queue_ = &to;
  place.is_asleep_ = is_asleep;
}

void Agenda::add(Segment& segment) {
  Place& place = segment.place;
  place.agenda_ = this;
  place.queue_ = &next();
  place.at_ = next().insert(next().end(), &segment);
}

void Agenda::sleep(Segment& segment, Instant until) { move(segment.place, asleep_[tick_of(until)], true); }

void Agenda::begin_tick(Instant now) {
  assert(waiting() == 0);
  for (; !asleep_.empty() && asleep_.begin()->first <= tick_of(now); asleep_.erase(asleep_.begin())) {
    const Queue& due = asleep_.begin()->second;
    while (!due.empty()) due.front()->place.wake();
  }
  turn_ = 1 - turn_;
}

Segment& Agenda::take_turn() {
  Segment& segment = *queues_[turn_].front();
  move(segment.place, next(), false);
  return segment;
}

}  // namespace tallymesh::tally
