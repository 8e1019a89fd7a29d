// Whether this router's processor keeps up, and whether its neighbours' do.
//
// A processor that falls behind is a queue with no bound and no loss notes: packets in it look held up, answers look
// withheld, and the router looks dead. Each reaction to that costs every router more work, so a mesh that is short of
// processors would never recover. Hence a router that lags sheds its own customers' packets, and tells its neighbours.
// One that lags alone gets no allowance, for an attacker could say the same. But more than f cannot all be lying: then
// the mesh is *overloaded*, and slowness is held against nobody.
#pragma once

#include "base/clock.h"
#include "base/limits.h"
#include "wire/datagram.h"

namespace tallymesh::link {

class Strain {
 public:
  explicit Strain(const Clock& clock) : clock_(clock), polled_(clock.now()) {}

  // Of the neighbours: how many say that they lag, and how many say that or that they see an overload.
  struct Heard {
    size_t lagging = 0;
    size_t strained = 0;
    size_t easy = 0;  // the others that are in session
  };
  // Once for each poll, when all input has been read.
  void on_poll(Heard heard, size_t f, uint64_t packets_offered);

  // How much of its customers' traffic it can take on, from 0 to 1.
  double share() const { return std::min(share_, 1.0); }
  // What is read now may have waited in the socket, or been crowded out of it, through no fault of the wire.
  bool is_input_stale() const { return clock_.now() - polled_ > limits::kStaleInput; }

  wire::Load load() const { return load_; }
  bool was_overloaded_since(Instant since) const { return overloaded_at_ >= since; }
  bool has_lagged_since(Instant since) const { return lagged_at_ >= since; }
  bool is_overloaded() const { return was_overloaded_since(clock_.now() - limits::kOverloadMemory); }

 private:
  static constexpr double kMostInHand = 1.5;

  const Clock& clock_;
  Instant polled_;
  double ease_ = kMostInHand;  // it lags while this is under 1
  uint64_t offered_ = 0;
  double share_ = kMostInHand;
  wire::Load load_ = wire::Load::kEasy;
  Instant lagged_at_ = Instant::min();
  Instant overloaded_at_ = Instant::min();
};

}  // namespace tallymesh::link
