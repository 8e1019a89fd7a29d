// The two endpoints of a stream, outside the routers. They share nothing but the plan, so they may run on different
// hosts. Times count from the scenario's second 0.
#pragma once

#include "scenario/plan.h"

namespace tallymesh::scenario {

inline constexpr size_t kSmallestStreamPacket = 60;

// A packet of the stream's flow, to ask Router::route_of about.
Buffer sample_packet(const Plan& plan, size_t stream);

class StreamSender {
 public:
  StreamSender(const Plan& plan, size_t stream);

  // The next IP packet that is due by `now`, valid until the next call. Empty if there is none.
  Bytes next(Duration now);
  // Multiplies the rate if the stream is this customer's. The inverse undoes it.
  void surge(CustomerId customer, double factor);

  // By second of sending.
  const std::vector<uint64_t>& sent() const { return sent_; }

 private:
  CustomerId customer_;
  uint64_t key_;
  double burstiness_;
  double gap_us_;
  double due_us_;
  double stop_us_;
  uint32_t sequence_ = 0;
  Buffer packet_;
  std::vector<uint64_t> sent_;
};

class StreamChecker {
 public:
  StreamChecker(const Plan& plan, size_t stream);

  // Takes a packet for which stream_of names this stream, and compares every byte with what was sent.
  void receive(Bytes packet);

  // By second of sending. A packet is delivered once however often it arrives, and only if it is intact.
  const std::vector<uint64_t>& delivered() const { return delivered_; }
  const std::vector<uint64_t>& damaged() const { return damaged_; }
  // Those of the delivered that came after a later one.
  const std::vector<uint64_t>& reordered() const { return reordered_; }
  // Arrivals of a packet that had been delivered already.
  const std::vector<uint64_t>& doubled() const { return doubled_; }

 private:
  uint64_t key_;
  Buffer expected_;
  std::vector<bool> seen_;
  size_t latest_second_ = 0;
  std::vector<uint64_t> delivered_;
  std::vector<uint64_t> damaged_;
  std::vector<uint64_t> reordered_;
  std::vector<uint64_t> doubled_;
};

}  // namespace tallymesh::scenario
