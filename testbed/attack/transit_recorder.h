// The lines of transit.jsonl for one attacker: what crossed it in each second, and how much of that it destroyed. With
// these the checker measures a harmed share, and need not believe the scenario's rate.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "attack/crossing.h"

namespace tallymesh::attack {

class TransitRecorder {
 public:
  // Takes one JSON object, without a newline.
  using WriteLine = std::function<void(const std::string&)>;

  TransitRecorder(std::string router_name, WriteLine write_line)
      : router_name_(std::move(router_name)), write_line_(std::move(write_line)) {}

  // Times are Unix seconds by the true clock. A line is dated by the start of its second.
  void record(const Crossing& crossing, double now);
  // Writes the last second once it is over. Call it often.
  void poll(double now);
  // Writes what is left, when the run ends or the router is about to.
  void flush();

 private:
  struct Counts {
    uint64_t packets = 0;
    uint64_t destroyed = 0;
    uint64_t protected_bytes = 0;
    uint64_t destroyed_unprotected_bytes = 0;
    bool full = false;
    std::set<std::array<RouterId, 2>> ends;
  };

  std::string router_name_;
  WriteLine write_line_;
  double second_ = 0;
  std::map<Route, Counts> segments_;
};

}  // namespace tallymesh::attack
