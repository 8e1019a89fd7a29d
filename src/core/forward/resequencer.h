// Restores order at the egress, for each run. A gap may be a repair on its way or a packet that a queue has dropped,
// and the egress cannot tell which. So, as in RACK, it waits a little longer than late packets have lately needed.
#pragma once

#include <functional>
#include <map>

#include "base/limits.h"
#include "wire/packet.h"

namespace tallymesh::forward {

class Resequencer {
 public:
  explicit Resequencer(std::function<void(Bytes)> deliver) : deliver_(std::move(deliver)) {}

  // The payload is empty for a packet that is not to be delivered.
  void on_packet(Instant now, const wire::Stamp& stamp, Bytes payload) {
    Run& run = runs_[{stamp.route.ingress(), stamp.run}];
    run.heard = now;
    if (stamp.sequence < run.next) {
      run.wait = std::clamp(5 * (now - run.skipped_since) / 4, run.wait, limits::kGapAge);
      if (!payload.empty()) deliver_(payload);
      return;
    }
    run.held.try_emplace(stamp.sequence, now, Buffer(payload.begin(), payload.end()));
    release(now, run);
  }

  void poll(Instant now) {
    for (auto& [key, run] : runs_) release(now, run);
    std::erase_if(runs_, [&](const auto& run) { return now - run.second.heard > limits::kRunIdle; });
  }

 private:
  struct Run {
    uint32_t next = 0;
    std::map<uint32_t, std::pair<Instant, Buffer>> held;
    Duration wait = 1ms;
    Instant skipped_since{};
    Instant heard{};
  };

  void release(Instant now, Run& run) {
    while (!run.held.empty()) {
      const auto& [sequence, packet] = *run.held.begin();
      if (sequence != run.next && now - packet.first < run.wait) return;
      if (sequence != run.next) run.skipped_since = packet.first;
      if (!packet.second.empty()) deliver_(packet.second);
      run.next = sequence + 1;
      run.held.erase(run.held.begin());
    }
  }

  std::function<void(Bytes)> deliver_;
  std::map<std::pair<RouterId, wire::RunId>, Run> runs_;
};

}  // namespace tallymesh::forward
