#include "boundary/agenda.h"

#include "base/invariant.h"
#include "base/prefetch.h"
#include "boundary/segment.h"

namespace tallymesh::count {
namespace {

int64_t tick_of(Instant time) { return time.uptime() / limits::kAccountTick; }

void prefetch_segment(const Segment* segment) {
  if (segment) prefetch_memory(*segment);
}

}  // namespace

void Agenda::Place::leave() {
  if (!queue_) return;
  queue_->places[at_] = nullptr;
  --queue_->waiting;
}

void Agenda::move(Segment& segment, Queue& to, bool is_asleep) {
  Place& place = segment.place;
  place.leave();
  place.queue_ = &to;
  place.at_ = to.places.size();
  place.is_asleep_ = is_asleep;
  to.places.push_back(&segment);
  ++to.waiting;
}

void Agenda::add(Segment& segment) {
  segment.place.agenda_ = this;
  move(segment, next(), false);
}

void Agenda::sleep(Segment& segment, Instant until) { move(segment, asleep_[tick_of(until)], true); }

void Agenda::begin_tick(Instant now) {
  INVARIANT(waiting() == 0);
  for (; !asleep_.empty() && asleep_.begin()->first <= tick_of(now); asleep_.erase(asleep_.begin())) {
    pipeline(std::span(asleep_.begin()->second.places), prefetch_segment, [](Segment* segment) {
      if (segment) segment->place.wake();
    });
  }
  queues_[turn_].places.clear();
  turn_ = 1 - turn_;
  taken_ = 0;
}

std::vector<Segment*> Agenda::take_turns(size_t most) {
  std::vector<Segment*> taken(std::min(most, waiting()));
  for (Segment*& segment : taken) {
    while (!segment) segment = queues_[turn_].places[taken_++];
  }
  pipeline(std::span(taken), prefetch_segment, [&](Segment* segment) { move(*segment, next(), false); });
  return taken;
}

}  // namespace tallymesh::count
