// Where frames wait for a link: shaped to its capacity, fair between ingresses, and packed into buffers.
// Its counterpart at the far end, the FullnessMeter, is why "my queue overflowed" is not a free excuse.
#pragma once

#include <functional>

#include "base/pacing.h"
#include "base/ring.h"
#include "dataplane/link/fair_queue.h"
#include "dataplane/link/header_search.h"

namespace tallymesh::link {

class Queue {
 public:
  // `on_overflow` is given each frame that is dropped: during a push or a pop, but perhaps of an earlier push.
  Queue(uint64_t capacity_bps, size_t content_bytes, BufferPool& pool, crypto::Random& random,
        std::function<void(const FairQueue::Waiting&)> on_overflow);

  // `data_bytes` of the frame are a customer's. A frame with none goes first and is not dropped, within a budget;
  // beyond that it counts as data. Only the frames of one origin and class keep their order.
  void push(Instant now, const Origin& origin, Bytes frame, size_t data_bytes);
  // The next buffer that may leave by then. Call it until there is none. If an ACK is due, a datagram must leave
  // anyway, and on a thin link frames leave early to share its headers.
  std::optional<DatagramBuffer> pop(Instant now, bool is_ack_due = false);
  // Counts against the capacity what is on the wire besides new frames: headers, repairs and control messages.
  void charge(size_t bytes);
  // For a link whose capacity is measured. A limit can be lifted only while there is no backlog.
  void set_rate(double bytes_per_second);
  // What waits was taken at the old capacity, and might expire at the new one. So it leaves at once.
  void recertify(Instant now, uint64_t capacity_bps);
  // Of a train. A buffer has at least the content of one datagram.
  void set_buffer_bytes(size_t bytes) { buffer_bytes_ = bytes; }
  double bytes_per_second() const { return bytes_per_second_; }
  void set_lagging(bool is_lagging) { is_lagging_ = is_lagging; }
  // What may be sent out of turn now, before any frame, without a burst that the wire would drop.
  double spare_bytes(Instant now);

  // See base/prefetch.h.
  void prefetch() const { lines_.prefetch(); }

  // Nothing waits, and nothing is owed.
  bool is_idle(Instant now);
  // From the budget of frames that go first, if they leave it unused.
  bool has_urgent_to_spare(Instant now) { return urgent_.is_half_full(now); }
  void spend_urgent(double bytes) { urgent_.spend(bytes); }

  // Between two batches it drains a little, however much is being turned away.
  bool is_full() const { return !lines_.empty() && backlog() >= 0.75 * depth(); }
  bool has_backlog() const { return !lines_.empty(); }
  // What was charged has used up the link for a whole queue's time to come.
  bool is_overdrawn() const { return credit_ < -depth(); }
  // All that the link was lately asked to carry, over its capacity. 0 if it has none.
  double load() const { return load_; }
  size_t bytes() const { return bytes_; }
  size_t buffers() const { return ready_.size(); }

  template <typename Visit>
  void for_each_frame(Visit visit) const {
    for (size_t i = 0; i < ready_.size(); ++i) wire::for_each_frame(ready_[i].body(), visit);
    lines_.for_each(visit);
  }
  void search(HeaderSearch& search) const {
    for (size_t i = 0; i < ready_.size(); ++i) search.look_in(ready_[i]);
    const auto look = [&](Bytes frame) { search.look_at(frame); };
    const std::optional<RouterId> ingress = search.ingress();
    ingress ? lines_.for_each_of(*ingress, look) : lines_.for_each(look);
  }

 private:
  double bytes_in(Duration time) const { return seconds(time) * bytes_per_second_; }
  double backlog() const { return static_cast<double>(lines_.load()) - credit_; }
  // Its usual queue would hold so few frames that chance decided who loses, and headers took up to a third of the link.
  // See journal/decisions/thin-queues.md.
  bool is_thin() const { return bytes_in(limits::kQueueTime) < limits::kLeastStanding; }
  // In bytes. An ingress allows a busy link twice the usual wait.
  double depth() const {
    return std::clamp<double>(limits::kLeastStanding, bytes_in(limits::kQueueTime), bytes_in(2 * limits::kQueueTime));
  }

  void hold(Instant now, const Origin& origin, Bytes frame, size_t data_bytes, size_t load);
  void earn(Instant now);
  void serve_lines(Instant now);
  void fill_last_buffer(Instant now, bool may_begin_one);
  bool waits_for_data(Instant now) const;
  bool serve(Instant now, size_t room);
  void drop(const FairQueue::Waiting& waiting);
  void make_room(size_t newest_load);
  void commit(Bytes frame, size_t data_bytes, const wire::FrameMetadata& metadata, size_t size);
  void measure_load(Instant now);

  // First, and in few cache lines, what a frame needs if it does not wait.
  double bytes_per_second_;  // 0: no limit
  double credit_ = 0;        // a token bucket, in bytes on the wire
  Instant credited_{};
  size_t content_bytes_;
  size_t buffer_bytes_ = content_bytes_;
  size_t last_buffer_bytes_ = 0;  // a guess at the next's
  BufferPool* pool_;
  Ring<DatagramBuffer> ready_;
  bool is_lagging_ = false;
  size_t bytes_ = 0;
  uint64_t offered_ = 0;  // bytes, since the load was last measured
  uint64_t sent_ = 0;     // bytes on the wire

  std::function<void(const FairQueue::Waiting&)> on_overflow_;
  TokenBucket urgent_;
  Instant gathers_until_{};  // see waits_for_data()
  FairQueue lines_;
  Instant measured_{};
  double load_ = 0;
};

}  // namespace tallymesh::link
