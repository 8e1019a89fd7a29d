// What a link may have under way without an ACK follows its capacity and its round trip.
#include <deque>

#include "hostile/two_ends.h"

namespace tallymesh {
namespace {

// In bytes: what the link takes once its ACKs have stopped, if it is offered just under its capacity.
size_t window_of(uint64_t capacity_bps, Duration round_trip) {
  Clock clock{Instant(1h), MeshTime(1'700'000'000s)};
  End up{clock, {.id = kUpstream, .capacity_bps = capacity_bps}};
  End down{clock, {.id = kDownstream, .capacity_bps = capacity_bps}};
  std::deque<std::array<std::vector<Buffer>, 2>> wire(round_trip / 2 / 1ms);
  for (int ms = 0; ms < 5000; ++ms, wire.pop_front()) {
    clock.advance(clock.now() + 1ms);
    for (const Buffer& datagram : wire.front()[0]) down.links.on_datagram(datagram);
    for (const Buffer& datagram : wire.front()[1]) up.links.on_datagram(datagram);
    if (ms % 50 == 0 && up.link().session()) up.link().session()->push({kUpstream}, frame_named(0), 3);
    for (End* end : {&up, &down}) end->poll();
    wire.push_back({std::exchange(up.sent, {}), std::exchange(down.sent, {})});
  }
  Buffer frame = frame_named(0);
  frame.resize(1250);
  for (size_t taken = 0; up.link().session(); up.sent.clear()) {
    clock.advance(clock.now() + 1ms);
    for (uint64_t bits = 0; bits < capacity_bps / 1200; bits += 8 * frame.size(), taken += frame.size()) {
      if (!up.link().session()->push({kUpstream}, frame, frame.size())) return taken;
    }
    up.link().session()->flush();
  }
  return 0;
}

TEST(TheRepairWindow, HoldsThreeRoundTripsOfAFastLinkAndNoMoreThanTheLeastOfASlowOne) {
  EXPECT_NEAR(window_of(1'000'000'000, 10ms), limits::kWindowBytes, 1e6);
  EXPECT_NEAR(window_of(1'000'000'000, 200ms), 125e6 * 0.73, 3e6) << "and the queue's 80 ms, and the receipt's 50";
  EXPECT_NEAR(window_of(4'000'000'000, 10ms), 500e6 * 0.16, 3e6);
}

}  // namespace
}  // namespace tallymesh
