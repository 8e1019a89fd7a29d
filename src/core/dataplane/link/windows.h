// Numbering, ACKs and repair for one direction of a link. Every buffer ends in one of two ways: the neighbour's
// ACK covers it, or it is given up and the router learns exactly which frames it held. An ACK covers only what
// lies below its first gap. Of the rest it says just which buffers need not be sent again: see reorder_buffer.h.
//
// An ACK also sums up what it covers. So it counts only if both ends remember the same buffers under those numbers.
#pragma once

#include <functional>
#include <map>

#include "base/counters.h"
#include "base/limits.h"
#include "base/ring.h"
#include "dataplane/link/arrears.h"
#include "dataplane/link/datagram_buffer.h"

namespace tallymesh::link {

class SendWindow {
 public:
  using Transmit = std::function<void(uint64_t number, DatagramBuffer&)>;
  using GiveUp = std::function<void(const DatagramBuffer&)>;

  explicit SendWindow(BufferPool& pool) : pool_(&pool) {}
  SendWindow(const SendWindow&) = delete;
  ~SendWindow();

  // See base/prefetch.h.
  void prefetch() const;
  bool has_window() const { return buffers() < limits::kWindowDatagrams; }
  // Gives the buffer the number next(), and keeps it. There must be a window.
  DatagramBuffer& add(Instant now, DatagramBuffer buffer);
  // For a buffer that was added without one. It must come before the ACK, and before a repair.
  void on_sealed(uint64_t number, const Seal& seal) {
    if (number >= base_ && number < next()) flight(number).buffer.take(seal);
  }
  // Empty if it names a number that was never sent, or other buffers than were.
  // `by_clocks` is the round trip as the two ends' timestamps give it, if they do yet.
  std::optional<Progress> on_ack(Instant now, const wire::Ack& ack, Duration by_clocks = {});
  // Chunks of the control stream are never given up. True if anything was: the neighbour must then learn the window
  // base.
  bool expire(Instant now, Duration repair_time, const GiveUp& give_up);
  bool give_up_before(Instant too_old, const GiveUp& give_up);
  // Stops once it has sent `most` datagrams. Of a train that no ACK has reported missing, only the tail counts.
  void repair(Instant now, const Transmit& transmit, int most = limits::kMostRepairsAtOnce);
  // On a full wire a needless repair takes the room of a packet, and looks like loss.
  void set_sparing(bool is_sparing) { is_sparing_ = is_sparing; }
  // To a neighbour that is short of CPU, each needless repair is more work. So the wait doubles, unless it reports a
  // gap.
  void set_peer_late(bool is_late) { is_peer_late_ = is_late; }

  // Of a number that is being repaired.
  bool is_reported_missing(uint64_t number) const { return number < acked_; }
  uint8_t attempts(uint64_t number) { return static_cast<uint8_t>(std::min(flight(number).tries, UINT8_MAX)); }
  uint64_t base() const { return base_; }
  // By ACKs. It is below the window base from when a buffer is given up, until an ACK has passed that.
  uint64_t covered() const { return covered_; }
  // The neighbour may or may not have taken what was given up, so the sum in the next ACK cannot be checked.
  bool is_in_doubt() const { return covered_ < given_up_; }
  uint64_t next() const { return base_ + flights_.size(); }
  size_t bytes() const { return bytes_; }
  size_t buffers() const { return flights_.size(); }
  // As Circuits::spread().
  void set_spread(Duration spread) { spread_ = spread; }
  // The way is known to have become longer by that much. Else every repair would be sent many times.
  void lengthen(Duration by) { round_trip_ = std::max(round_trip_, std::min(least_round_trip_ + by, limits::kLate)); }
  Duration least_round_trip() const { return least_round_trip_; }
  Duration round_trip() const { return round_trip_; }
  bool is_measured() const { return measured_; }
  // When the first datagram left of which no ACK has spoken.
  std::optional<Instant> unacked_since() const;
  // ACKs have spoken of every number below.
  uint64_t acked() const { return acked_; }
  // When an ACK that speaks of new numbers `below` that should be here. Instant::max() if there are none.
  Instant ack_due(uint64_t below = UINT64_MAX) const;
  Duration oldest_wait(Instant now) const { return flights_.empty() ? 0s : now - flights_.front().first_sent; }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (size_t i = 0; i < flights_.size(); ++i) {
      if (!flights_[i].settled) visit(flights_[i].buffer);
    }
  }

 private:
  struct Flight {
    DatagramBuffer buffer;
    Instant first_sent;
    Instant last_sent;
    int tries = 1;
    bool settled = false;
  };

  Flight& flight(uint64_t number) { return flights_[number - base_]; }
  bool cover(uint64_t below, uint32_t their_sum);
  void settle(uint64_t number);
  void raise_base();
  void suppose(Duration by_clocks);
  void expect_samples_of(Duration sample);
  void measure(Duration sample);
  void measure_anew(Duration at_most, Duration by_clocks);
  void count_received(Instant now, uint16_t received, Progress& progress);
  Duration patience(const Flight& flight, bool reported_missing) const;

  BufferPool* pool_;
  Ring<Flight> flights_;
  uint64_t base_ = 0;
  uint64_t covered_ = 0;
  uint64_t given_up_ = 0;          // nothing from this number on has been
  uint32_t sum_ = 0;               // of the checksums of all buffers below the window base
  uint32_t skipped_ = 0;           // and of those that the neighbour never took
  uint64_t acked_ = 0;             // ACKs have spoken of every number below
  std::vector<uint64_t> missing_;  // those among them that have not arrived, and are not given up
  size_t bytes_ = 0;
  bool measured_ = false;
  bool is_sparing_ = false;
  bool is_peer_late_ = false;
  uint8_t too_early_ = 0;  // ACKs in a row for datagrams that were repaired before they could have come
  Duration longest_sample_ = limits::kLate;
  Duration round_trip_ = 100ms;
  Duration least_round_trip_ = limits::kLate;
  Duration variation_ = 25ms;
  Duration spread_{};
  uint16_t received_ = 0;  // by the last ACK that told
  Instant received_at_ = Instant::never();
};

class ReceiveWindow {
 public:
  // Empty if the buffer is new, and now taken; else why not.
  // Without a checksum it is a train of which only the tail has come, and the next ACK reports it missing.
  std::optional<Reject> take(Instant now, uint64_t number, uint64_t base, std::optional<uint32_t> checksum);
  // Pieces count toward the next ACK as other datagrams do.
  void weigh(size_t pieces) { pieces_ += pieces; }
  // It was taken, or given up.
  bool is_done(uint64_t number) const { return number < next_ && !gaps_.contains(number); }

  // The caller is about to send it.
  wire::Ack ack(Instant now, size_t most_gaps);
  bool ack_is_due(Instant now) const { return now >= ack_due_; }

  uint64_t next() const { return next_; }
  uint64_t first_missing() const { return gaps_.empty() ? next_ : gaps_[0].from; }

 private:
  std::optional<Reject> tick_off(Instant now, uint64_t number, uint64_t base);

  uint32_t sum_ = 0;                     // of the checksums below the first gap
  std::map<uint64_t, uint32_t> beyond_;  // the others, by number
  uint64_t next_ = 0;
  uint64_t acked_ = 0;  // next_, when the last ACK left
  size_t pieces_ = 0;   // since then
  Ranges gaps_;
  Instant last_taken_{};
  Instant ack_due_ = Instant::max();
};

}  // namespace tallymesh::link
