// The customers attached to one simulated router. They go on sending while it is dead.
#pragma once

#include <deque>

#include "router/router.h"
#include "scenario/records.h"
#include "scenario/stream.h"
#include "scenario/traffic.h"

namespace tallymesh::sim {

class Customers {
 public:
  Customers(const scenario::Plan& plan, RouterId router);

  // `since_start` counts from the scenario's second 0. Without a router to take them, the packets are lost.
  // While it wants none they wait, as in a device's queue.
  void send(Duration since_start, Router* router, Instant now);
  void receive(Bytes packet);

  void surge(scenario::CustomerId customer, double factor);
  // For the next call of send().
  void offer(Bytes packet) { offered_.emplace_back(packet.begin(), packet.end()); }

  uint64_t unoffered() const { return background_.unoffered(); }
  const scenario::StreamSender& sender(size_t stream) const { return senders_.at(stream); }
  const scenario::StreamChecker& checker(size_t stream) const { return checkers_.at(stream); }

 private:
  Duration duration_;
  bool has_short_queue_;  // in front of a router that is short of CPU
  scenario::Background background_;
  std::map<size_t, scenario::StreamSender> senders_;
  std::map<size_t, scenario::StreamChecker> checkers_;
  std::deque<Buffer> offered_;
  bool streams_first_ = false;
};

}  // namespace tallymesh::sim
