#include "daemon/probe/probe_desk.h"

#include <asio/post.hpp>

namespace tallymesh {
namespace {

constexpr size_t kMostRoundsWaiting = 1024;

}  // namespace

void ProbeDesk::take(SignedRound round) {
  if (waiting_ >= kMostRoundsWaiting) return;
  ++waiting_;
  asio::post(thread_, [this, round = std::move(round)] {
    store(round);
    if (!round.circuit.empty()) weigh(round);
    --waiting_;
  });
}

// The neighbour has the round too, so an alarm need not wait for this disk to be mended.
void ProbeDesk::store(const SignedRound& round) try {
  files_.add(round.folder, round.certificates, round.signatures, round.time_ms);
  is_disk_failing_ = false;
} catch (const std::system_error& error) {
  if (!std::exchange(is_disk_failing_, true))
    callbacks_.raise_alarm(std::string("the counts of probes are not kept here: ") + error.what());
}

void ProbeDesk::weigh(const SignedRound& round) {
  Window& window = windows_[round.circuit];
  window.rounds.push_back(round.round);
  window.ends.push_back(round.ended);
  const auto old = std::ranges::upper_bound(window.ends, round.ended - probe::kAlarmWindow) - window.ends.begin();
  window.rounds.erase(window.rounds.begin(), window.rounds.begin() + old);
  window.ends.erase(window.ends.begin(), window.ends.begin() + old);
  callbacks_.on_finding(round, probe::locate(window.rounds));
}

}  // namespace tallymesh
