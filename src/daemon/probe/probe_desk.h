// What becomes of a round that both ends have signed: it is stored, and then its sender weighs the last five minutes.
// Both take too long for the loop, so they have a thread of their own.
#pragma once

#include <asio/thread_pool.hpp>
#include <functional>

#include "control/probe/locator.h"
#include "daemon/probe/round_files.h"

namespace tallymesh {

class ProbeDesk {
 public:
  struct SignedRound {
    std::filesystem::path folder;
    pb::ProbeEvidence certificates;
    pb::ProbeRound signatures;
    probe::Round round;
    std::string circuit;  // by circuit_name(), if this router has sent it; else empty
    Instant ended;
    uint64_t time_ms = 0;
  };

  // They are called on the desk's thread.
  struct Callbacks {
    std::function<void(const SignedRound& last, probe::Finding finding)> on_finding;
    std::function<void(const std::string&)> raise_alarm;
  };

  explicit ProbeDesk(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  // It is dropped if many wait already, as behind a disk that does not answer.
  void take(SignedRound round);

 private:
  struct Window {
    std::vector<probe::Round> rounds;
    std::vector<Instant> ends;
  };

  void store(const SignedRound& round);
  void weigh(const SignedRound& round);

  Callbacks callbacks_;
  RoundFiles files_{{}};
  bool is_disk_failing_ = false;
  std::map<std::string, Window> windows_;  // by circuit
  std::atomic<size_t> waiting_ = 0;
  asio::thread_pool thread_{1};
};

}  // namespace tallymesh
