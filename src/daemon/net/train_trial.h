// Whether trains reach a neighbour. A kernel or card may take a train (UDP GSO) and spoil it, and so may the far host
// as it joins datagrams (GRO). Neither says so, and repairs would be lost the same way until the link got a verdict.
//
// So a link that needs repairs gets a trial: two probes as a train, and then two singly. A bad wire loses either pair.
// If only the single ones arrive, trains stop at once, until a trial's train gets through.
#pragma once

#include <array>
#include <optional>

#include "base/types.h"

namespace tallymesh {

class TrainTrial {
 public:
  // Each fits any way, and a pair is more than one Ethernet frame. The first pair is the train.
  static constexpr std::array<size_t, 4> kSizes{800, 760, 800, 760};
  // In a row, for the operator to be told, and for that to be taken back. A wire that loses every other datagram does
  // that by chance once in 25,000 times.
  static constexpr int kSure = 12;

  // Trains have been sent, and datagrams lost.
  void doubt() { is_doubted_ = true; }
  // If a trial is to be sent now, the tag of its first probe. The others' follow it. No tag is 0, or over 127.
  std::optional<uint8_t> next(Instant now);
  void on_answer(uint8_t tag);

  bool allows_trains() const { return !is_spoiled_ && failures_ == 0; }
  bool is_spoiled() const { return is_spoiled_; }

 private:
  uint8_t first_tag() const { return static_cast<uint8_t>(1 + round_ * kSizes.size()); }
  Duration pause() const;

  bool is_doubted_ = false;
  bool is_spoiled_ = false;
  int failures_ = 0;  // these two count trials in a row, but for those in which both pairs were lost
  int passes_ = 0;
  Instant sent_ = Instant::never();
  uint8_t round_ = 0;
  uint8_t answered_ = 0;  // a bit for each probe of this round
};

}  // namespace tallymesh
