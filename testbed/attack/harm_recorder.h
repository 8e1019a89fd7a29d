// The lines of harm.jsonl for one attacker. It belongs to the lab, not to the attacker, and leaves out the copies that
// routers make for copy tests.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "attack/oracle.h"

namespace tallymesh::attack {

class HarmRecorder {
 public:
  static constexpr double kLineGapSeconds = 0.1;
  static constexpr size_t kMostListed = 16;  // routes, and customers, in one line

  // Takes one JSON object, without a newline.
  using WriteLine = std::function<void(const std::string&)>;

  HarmRecorder(const std::string& router_name, Oracle& oracle, WriteLine write_line);

  // Times are Unix seconds by the true clock. Harm after a quiet spell is written at once, so the first line has the
  // time of the first harmful packet. No line is dated before a packet that it counts.
  void record(const wire::Packet& packet, double now);
  // Writes what has waited long enough. Call it often.
  void poll(double now);
  // Writes what is left, when the run ends or the router is about to.
  void flush();

 private:
  std::string quoted_name_;
  Oracle& oracle_;
  WriteLine write_line_;
  uint64_t unwritten_ = 0;
  std::set<Route> routes_;  // of those packets
  std::set<std::string> customers_;
  double last_harm_ = 0;
  double next_line_ = 0;
};

}  // namespace tallymesh::attack
