// Holds packets for the host while its firewall may be missing, as for a moment after `nft flush ruleset`.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/types.h"

namespace tallymesh {

class FirewallGate {
 public:
  static constexpr size_t kMostBytes = 16 << 20;

  FirewallGate(std::function<bool()> is_in_force, std::function<void(Bytes)> deliver)
      : is_in_force_(std::move(is_in_force)), deliver_(std::move(deliver)) {}

  // To ask takes a system call, so an answer stands until more has been read from the socket, or for a tenth of a
  // millisecond.
  void on_read() { is_open_.reset(); }
  void on_time(Instant now);

  void pass(Bytes packet);
  // Call it in every turn.
  void release();
  uint64_t dropped() const { return dropped_; }

 private:
  bool is_open();
  Buffer take_oldest();

  std::function<bool()> is_in_force_;
  std::function<void(Bytes)> deliver_;
  std::optional<bool> is_open_;
  Instant forgotten_{};  // the answer before this one
  std::deque<Buffer> held_;
  size_t held_bytes_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace tallymesh
