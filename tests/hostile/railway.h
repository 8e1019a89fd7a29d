// A fast link whose wire the test works by hand.
#pragma once

#include <numeric>

#include "hostile/two_ends.h"

namespace tallymesh {

using Datagrams = std::vector<Buffer>;

inline bool is_piece(Bytes datagram) { return datagram[0] == static_cast<uint8_t>(wire::DatagramType::kPiece); }

// Two ends of a link of 1,400-byte datagrams. Frames are named 0, 1, 2 and so on.
class Railway {
 public:
  explicit Railway(uint64_t capacity_bps = 10'000'000'000, bool host_seals_trains = false)
      : from(clock_, {.id = kUpstream, .capacity_bps = capacity_bps, .host_seals_trains = host_seals_trains}),
        to(clock_, {.id = kDownstream, .capacity_bps = capacity_bps}) {
    run(400ms);
    for (End* end : {&from, &to}) end->link().on_synced();
    run(400ms);
    deliver(send(1));
    run(100ms);
  }

  Datagrams send(size_t frames, size_t frame_bytes = 500) {
    clock_.advance(clock_.now() + 1ms);
    for (size_t i = 0; i < frames; ++i) {
      Buffer frame = frame_named(sent_++);
      frame.resize(frame_bytes, static_cast<uint8_t>(sent_));
      EXPECT_EQ(from.link().send_frame({}, frame, frame_bytes), std::nullopt);
    }
    from.poll();
    for (const auto& train : std::exchange(from.sealed, {})) from.link().session()->on_train_sealed(train);
    return std::exchange(from.sent, {});
  }

  void deliver(const Datagrams& datagrams) {
    for (const Buffer& datagram : datagrams) {
      if (!is_lost || !is_lost(datagram)) to.links.on_datagram(datagram);
    }
  }

  void run(Duration time) {
    for (const Instant end = clock_.now() + time; clock_.now() < end;) {
      deliver(send(0));
      to.poll();
      to.deliver_to(from);
    }
  }

  bool has_taken_all_in_order() const {
    std::vector<uint16_t> all(sent_);
    std::iota(all.begin(), all.end(), 0);
    return to.taken == all && from.given_up.empty() && from.link().failures() == 0;
  }

 private:
  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  uint16_t sent_ = 0;

 public:
  End from;
  End to;
  std::function<bool(const Buffer&)> is_lost;
};

}  // namespace tallymesh
