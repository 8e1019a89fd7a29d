// Which of a neighbour's recent counters have been seen, as in RFC 4303. Anyone on the wire can send a datagram again,
// and that must not show the neighbour alive, hide a loss or draw an answer.
#pragma once

#include <array>
#include <bitset>

#include "base/codec.h"
#include "base/limits.h"
#include "base/prefetch.h"

namespace tallymesh::link {

class ReplayWindow {
 public:
  uint64_t highest() const { return highest_; }
  bool is_too_old(uint64_t counter) const { return counter + limits::kReplayWindow <= highest_; }
  bool has_seen(uint64_t counter) const { return counter <= highest_ && seen_[counter % limits::kReplayWindow]; }
  void prefetch() const {
    prefetch_memory(reinterpret_cast<const char*>(&seen_) + highest_ % limits::kReplayWindow / 8, 1);
  }

  void add(uint64_t counter) {
    if (counter >= highest_ + limits::kReplayWindow) {
      seen_.reset();
      highest_ = counter;
    }
    while (highest_ < counter) seen_.reset(++highest_ % limits::kReplayWindow);
    seen_.set(counter % limits::kReplayWindow);
  }

 private:
  uint64_t highest_ = 0;
  std::bitset<limits::kReplayWindow> seen_;
};

// A replay has the tag that it had before. A good tag that differs shows that the neighbour's counter has gone back. It
// must pass the latest ones again before it says anything new, so a few will do.
class RecentTags {
 public:
  void add(uint64_t counter, Bytes tag) { recent_[counter % recent_.size()] = {counter, load<uint64_t>(tag.data())}; }
  void prefetch(uint64_t counter) const { prefetch_memory(recent_[counter % recent_.size()]); }
  bool has_other(uint64_t counter, Bytes tag) const {
    const auto& [seen, its_tag] = recent_[counter % recent_.size()];
    return seen == counter && its_tag != load<uint64_t>(tag.data());
  }

 private:
  std::array<std::pair<uint64_t, uint64_t>, 32> recent_{};
};

}  // namespace tallymesh::link
