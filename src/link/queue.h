// Where frames wait for a link: shaped to its capacity, fair between ingresses, and packed into parcels.
// Its counterpart at the far end, the FullnessMeter, is why "my queue overflowed" is not a free excuse.
#pragma once

#include <deque>
#include <random>

#include "base/hash_map.h"
#include "base/pacing.h"
#include "link/parcel.h"

namespace tallymesh::link {

// What a queue is fair between: ingresses, with each one's ongoing flows apart from its new ones.
struct Origin {
  RouterId router;
  bool ongoing = false;

  uint32_t key() const { return 2 * number(router) + ongoing; }
  // New flows get their due as long as the mean flow has this many packets.
  uint32_t weight() const { return ongoing ? 16 : 1; }
};

class Queue {
 public:
  Queue(uint64_t capacity_bps, size_t content_bytes, BufferPool& pool);

  // `data_bytes` of the frame are a customer's. A frame with none is neither shaped nor dropped, within a budget;
  // beyond that it counts as data. False if the queue is full.
  bool push(Instant now, Origin origin, Bytes frame, size_t data_bytes);

  // The next parcel that is due by then.
  std::optional<Parcel> pop(Instant now);

  bool is_full(Instant now) const { return backlog(now) >= seconds(limits::kQueueTime); }
  size_t bytes() const { return bytes_; }
  size_t parcels() const { return ready_.size() + waiting_.size(); }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Parcel& parcel : ready_) visit(parcel);
    for (const Parcel& parcel : waiting_) visit(parcel);
  }

 private:
  struct Share {
    double until;
    Origin origin;
    uint32_t bytes;
  };

  double backlog(Instant now) const { return busy_until_ - seconds(now.time_since_epoch()); }
  std::optional<Instant> admit(Instant now, Origin origin, uint32_t bytes);
  bool has_its_share(Origin origin);
  void release_shares(double now);
  Parcel& parcel_for(std::deque<Parcel>& line, Instant due, size_t frame_bytes);

  double bytes_per_second_;  // 0: no limit
  size_t content_bytes_;
  BufferPool* pool_;
  Budget urgent_;
  double busy_until_ = 0;  // seconds: Duration is too coarse for one packet on a fast link
  std::deque<Parcel> ready_;
  std::deque<Parcel> waiting_;
  size_t bytes_ = 0;
  std::minstd_rand dice_;  // predictable, which is enough to break a rhythm
  std::deque<Share> shares_;
  HashMap<uint32_t, uint64_t> queued_by_origin_;
  uint64_t total_weight_ = 0;  // of those origins
};

// Remembers when a link arrived at close to its capacity for long enough to have filled a queue.
class FullnessMeter {
 public:
  explicit FullnessMeter(uint64_t capacity_bps) : bytes_per_second_(static_cast<double>(capacity_bps) / 8) {}

  void add(Instant now, size_t data_bytes);
  bool was_full(Instant from, Instant to) const;

 private:
  double bytes_per_second_;
  double level_ = 0;  // in seconds at full capacity
  Instant drained_{};
  std::deque<std::pair<Instant, Instant>> spells_;
};

}  // namespace tallymesh::link
