#include "lab/node/wires.h"

namespace tallymesh::lab {

Wires::Wires(const scenario::Plan& plan, RouterId self) : self_(self) {
  for (const RouterId neighbor : plan.topology().neighbors(self)) wires_.try_emplace(neighbor, plan, neighbor, self);
}

void Wires::apply(const Cue& cue) {
  for (const scenario::Direction& direction : cue.targets.wires) {
    if (direction.to != self_) continue;
    scenario::Wire& wire = wires_.at(direction.from);
    cue.begins ? wire.begin(cue.id, cue.event) : wire.end(cue.id);
  }
}

bool Wires::carry(const Daemon& daemon, RouterId from, Bytes datagram) {
  // A daemon that works in batches looks only once a turn, so delays are rounded to the nearest turn.
  const Duration rounding = daemon.config().batch / 2;
  bool arrives_now = false;
  for (const scenario::Arrival& arrival : wires_.at(from).carry(daemon.now().uptime(), datagram.size())) {
    if (!arrives_now && arrival.delay <= rounding && !arrival.flipped_bit) {
      arrives_now = true;
    } else {
      hold(daemon.now() + arrival.delay - rounding, arrival, datagram);
    }
  }
  return arrives_now;
}

void Wires::hold(Instant due, const scenario::Arrival& arrival, Bytes datagram) {
  if (free_.empty()) {
    free_.push_back(buffers_.size());
    buffers_.emplace_back();
  }
  Buffer& copy = buffers_[free_.back()];
  copy.assign(datagram.begin(), datagram.end());
  arrival.damage(copy);
  held_.push({due, order_++, free_.back()});
  free_.pop_back();
}

void Wires::release(Daemon& daemon) {
  for (const Instant now = daemon.now(); next_release() <= now; held_.pop()) {
    daemon.receive(buffers_[held_.top().buffer]);
    free_.push_back(held_.top().buffer);
  }
}

}  // namespace tallymesh::lab
