// Where frames wait for a link: shaped to its capacity, fair between ingresses, and packed into parcels.
// Its counterpart at the far end, the FullnessMeter, is why "my queue overflowed" is not a free excuse.
#pragma once

#include <deque>

#include "link/fair_lines.h"
#include "link/parcel.h"

namespace tallymesh::link {

class Queue {
 public:
  // `on_overflow` is given each frame that is dropped to make room: during a push, but perhaps of an earlier one.
  Queue(uint64_t capacity_bps, size_t content_bytes, BufferPool& pool,
        std::function<void(const FairLines::Waiting&)> on_overflow);

  // `data_bytes` of the frame are a customer's. A frame with none is neither shaped nor dropped, within a budget;
  // beyond that it counts as data. Only the frames of one origin keep their order.
  void push(Instant now, Origin origin, Bytes frame, size_t data_bytes);

  // The next parcel that is due by then.
  std::optional<Parcel> pop(Instant now);

  // Between two batches it drains a little, however much is being turned away.
  bool is_full(Instant now) const { return backlog(now) >= 0.75 * seconds(limits::kQueueTime); }
  size_t bytes() const { return bytes_; }
  size_t parcels() const { return ready_.size() + waiting_.size(); }

  template <typename Visit>
  void for_each_frame(Visit visit) const {
    for (const Parcel& parcel : ready_) wire::for_each_frame(parcel.body(), visit);
    for (const Parcel& parcel : waiting_) wire::for_each_frame(parcel.body(), visit);
    lines_.for_each(visit);
  }

 private:
  static constexpr Duration kShortestSpan = 5ms;

  // Both in seconds at full capacity: what has its place in a parcel, and that with the lines.
  double committed(Instant now) const { return busy_until_ - seconds(now.time_since_epoch()); }
  double backlog(Instant now) const { return committed(now) + time_for(lines_.load()); }
  double time_for(uint64_t load) const { return load == 0 ? 0 : static_cast<double>(load) / bytes_per_second_; }

  void serve_lines(Instant now);
  void make_room(Instant now, size_t newest_load);
  void commit(Instant now, Bytes frame, size_t data_bytes, size_t load);
  Parcel& parcel_for(std::deque<Parcel>& line, Instant due, size_t frame_bytes);

  double bytes_per_second_;  // 0: no limit
  size_t content_bytes_;
  BufferPool* pool_;
  std::function<void(const FairLines::Waiting&)> on_overflow_;
  Budget urgent_;
  // Frames due this close together share a datagram: all that fall due before the next poll, if it is as late as the
  // last.
  Duration span_ = kShortestSpan;
  Instant popped_ = Instant::max();
  double busy_until_ = 0;  // seconds: Duration is too coarse for one packet on a fast link
  std::deque<Parcel> ready_;
  std::deque<Parcel> waiting_;
  FairLines lines_;
  size_t bytes_ = 0;
};

}  // namespace tallymesh::link
