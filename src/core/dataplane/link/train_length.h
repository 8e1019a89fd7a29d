// How many datagrams may share one number. A lost piece has its whole train sent again, so trains shorten on a lossy
// wire. And a train's first packet waits for its last, so they are short on a slow one.
#pragma once

#include <utility>

#include "wire/train.h"

namespace tallymesh::link {

class TrainLength {
 public:
  // Halved for each loss, and one more for every hundred trains. So a wire that loses 0.01% allows about 14
  // datagrams, and one that loses 1% seldom more than one.
  void on_lost(size_t datagrams) {
    if (static_cast<double>(datagrams) <= most_) most_ = std::max(1.0, most_ / 2);  // else it left before the last cut
  }
  void on_sent() { most_ = std::min<double>(most_ + 0.01, wire::kTrainDatagrams); }

  // What ACKs confirm stands for the rate of a link that is not shaped.
  void on_arrived(Instant now, size_t bytes) {
    arrived_ += bytes;
    if (now - counted_from_ < 100ms) return;
    carried_ = static_cast<double>(std::exchange(arrived_, 0)) / seconds(now - std::exchange(counted_from_, now));
  }

  // A train holds the link for half a millisecond at most. If the router batches, packets wait for a turn anyway, and a
  // train may have all of one, even of one that came late.
  size_t datagrams(double shaped_bytes_per_second, Duration batch, size_t datagram_bytes) const {
    const double rate = shaped_bytes_per_second > 0 ? shaped_bytes_per_second : carried_;
    const double in_time = rate * seconds(500us + 2 * batch) / static_cast<double>(datagram_bytes);
    const auto length = static_cast<size_t>(std::min(most_, in_time));
    if (batch == 0s && length * datagram_bytes < kLeastBytes) return 1;
    return std::clamp<size_t>(length, 1, wire::longest_train(datagram_bytes));
  }

 private:
  // Less would be a loss in a burst of full packets: their datagrams are equal anyway, and each tail ends that run.
  static constexpr size_t kLeastBytes = 16 << 10;

  double most_ = wire::kTrainDatagrams;
  double carried_ = 0;  // bytes a second
  size_t arrived_ = 0;
  Instant counted_from_{};
};

}  // namespace tallymesh::link
