// One unbroken conversation with a neighbour: from a handshake until either side falls silent. Nothing is carried
// over to the next one, so no datagram is ever taken twice.
#pragma once

#include <deque>

#include "boundary/clock_reading.h"
#include "crypto/fast.h"
#include "dataplane/link/circuits.h"
#include "dataplane/link/context.h"
#include "dataplane/link/control_queue.h"
#include "dataplane/link/fullness.h"
#include "dataplane/link/joiner.h"
#include "dataplane/link/liveness.h"
#include "dataplane/link/pace.h"
#include "dataplane/link/queue.h"
#include "dataplane/link/reorder_buffer.h"
#include "dataplane/link/replay.h"
#include "dataplane/link/silence.h"
#include "dataplane/link/slowdowns.h"
#include "dataplane/link/stream.h"
#include "dataplane/link/tags.h"
#include "dataplane/link/train_length.h"
#include "dataplane/link/whole_trains.h"
#include "dataplane/link/windows.h"
#include "dataplane/link/wire_loss.h"

namespace tallymesh::link {

// Well above all that a correct neighbour's queue lets through, however it is bunched by repair or a stall.
std::optional<TokenBucket> allowance_for(uint64_t capacity_bps);

// What is known of a link, across its sessions.
struct Health {
  explicit Health(uint64_t capacity_bps) : fullness(capacity_bps), allowance(allowance_for(capacity_bps)) {}

  struct Sleep {
    Instant until{};
    Instant last_poll{};  // of the router
  };

  Sleep sleep;  // see session_idle.cc
  FullnessMeter fullness;
  std::optional<TokenBucket> allowance;  // of bytes that the neighbour may send, if the link has a capacity
  Instant allowance_from{};
  Pace pace;
  WireLoss wire_loss;
  TrainLength train_length;
  Slowness slowness;
  Instant last_overflow{};
  Instant no_bursts_until{};  // as the wire needed repair while this router lagged
  // The most content in a datagram that was given up before the last session ended of such losses. Until as much has
  // crossed both ways, the link does not come up: a handshake is small enough to pass a firewall or too small an MTU.
  size_t doubted_bytes = 0;
  std::optional<bool> uses_small_datagrams;  // empty until the host has said: see Router::use_small_datagrams
  uint64_t packets_sent = 0;
  uint64_t data_bytes = 0;
  uint64_t control_bytes = 0;
  uint64_t datagrams_repaired = 0;
  uint64_t datagrams_abandoned = 0;
  uint64_t queue_drops = 0;
  Circuits circuits;
  uint64_t arrival_bit = 0;  // in Context::arrivals
  Instant discards_until{};  // nothing is held behind a gap, or the rest of a flood would be released at once
  TokenBucket write_offs{1 / seconds(limits::kSlowdownMemory),
                         3};  // each takes a repair time's packets at most: 1% in all
};

class Session {
 public:
  Session(Context& context, const wire::Certificate::Link& link, const SessionKeys& keys, Health& health);

  // Two steps before a turn: see base/prefetch.h.
  void prefetch() const { prefetch_memory(this, bytes_between(this, &peer_counters_) + sizeof(uint64_t)); }
  void prefetch_traffic() const;

  // A sealed one, or a piece.
  void on_datagram(Bytes datagram);
  // What wire::first_train has found. False if its datagrams must be given one by one instead.
  bool on_train(wire::Datagrams train, JoinedTrains* joined);
  void on_train_sealed(const SealedTrain& train);
  // The two ends do not remember the same datagrams. Nothing more may be taken.
  bool was_rolled_back() const { return was_rolled_back_; }
  // Every ACK since then has shown that they do.
  bool is_checked_since(MeshTime time) const { return !send_window_.is_in_doubt() && doubted_ < time; }
  // Sends what is due. Returns why the session is over, or nothing.
  std::string_view poll();
  // After a poll.
  void sleep_if_idle();
  // Sends what is queued, and runs no timer.
  void flush();
  // Sends only frames, and an ACK if one is due.
  void forward();
  // This router was not running for that long, so the neighbour's silence meant nothing.
  void on_pause(Duration pause);
  // 0 if the link no longer has a certified capacity.
  void recertify(uint64_t capacity_bps);
  // At the neighbour's slow-down request, or with 0 no longer. See slowdowns.h.
  void slow_down(uint64_t bps);
  const HeededSlowdown& slowdown() const { return slowdown_; }
  void tell_of_slowing();
  // Gives up what has no ACK, as overflow, since to repair it would only feed the neighbour's backlog.
  void on_discarded();
  // Circuits have gone down or come up. What waits stays in the queue, or it would overflow those that are left.
  void resize(uint64_t capacity_bps);
  // As if it had been sent traffic.
  void demand_answer() {
    wake();
    liveness_.expect_answer(context_.clock.now());
  }
  bool was_just_silent() const { return liveness_.was_just_silent(context_.clock.now()); }
  bool is_silent() const { return silence_.is_silent(); }
  // Gives up every frame that has no ACK.
  void abandon();

  // As Queue::push. False if the frame is refused: it is too large, or too much is waiting for an ACK.
  bool push(const Origin& origin, Bytes frame, size_t data_bytes);
  // For a Stage, since a compromised router need not keep to its capacity.
  bool send_unshaped(Bytes frames);
  bool is_full() const { return queue_.is_full(); }
  bool has_backlog() const { return queue_.has_backlog(); }
  double load() const { return queue_.load(); }
  // Whether a frame that begins with these bytes is queued, or waiting for its ACK.
  // That takes a look at each of them, which is added to `searched` so that someone can be made to pay.
  bool holds(Bytes prefix, size_t* searched = nullptr) const;

  void renew(const SessionKeys& keys) { tags_.renew(keys); }
  Stream& stream() { return wake(), stream_; }
  size_t unsent_bytes() const { return stream_.unsent(); }
  ControlQueue& summaries() { return wake(), summaries_; }
  ControlQueue& traces() { return wake(), traces_; }
  Instant opened() const { return opened_; }
  Duration round_trip() const { return send_window_.round_trip(); }
  // Empty until each end has heard the other's time.
  std::optional<ClockReading> clock_reading() const;
  const WireDelay& wire_delay() const { return wire_delay_; }

 private:
  bool is_idle() const;
  void wake() {
    if (health_.sleep.until != Instant{}) end_sleep();
  }
  void end_sleep();
  void tell_queue_of_lag();
  void on_progress(const Progress& progress, bool is_peer_lagging);
  void follow_pace();
  void shape();
  void resize_budgets();
  bool is_same_history(const wire::Footer& footer);
  void on_fresh(const wire::Footer& footer, bool is_news);
  Duration take_as_answer(const wire::Footer& footer, bool is_news);
  void on_sealed(Bytes datagram, Bytes joined);
  void weigh_counter(uint64_t counter);
  void on_circuit_check(const wire::CircuitCheck& check);
  void tend_circuits();
  void on_piece(Bytes datagram);
  void weigh_pieces(size_t pieces, size_t bytes_each);
  void on_joined(const wire::Footer& footer, Bytes content, uint32_t checksum, size_t wire_bytes);
  void on_tail(const wire::Footer& footer, Bytes content, uint32_t checksum, size_t wire_bytes);
  bool take_if_whole(uint64_t number);
  bool take_train(const Joiner::Tail& tail, Bytes content);
  void on_content(const wire::Footer& footer, Bytes content, std::optional<uint32_t> checksum, size_t wire_bytes);
  size_t window_bytes() const;
  bool is_too_slow_for_guarantees() const;
  void count_overflow(size_t data_bytes);
  void on_overflow(const FairQueue::Waiting& dropped);
  void repair();
  size_t datagram_bytes() const;
  size_t doubted_bytes() const;
  size_t room_beside(const DatagramBuffer& buffer) const;
  void watch_for_silence();
  void strand_frames();
  size_t chunk_bytes() const;
  bool may_send_summary();
  void admit_routed();
  void send_chunks();
  void send_frames();
  bool is_left_to_host(const DatagramBuffer& buffer) const {
    return context_.host_seals_trains && buffer.train.pieces > 0 && !is_spread_out(buffer);
  }
  // Each of its datagrams takes a circuit by itself.
  bool is_spread_out(const DatagramBuffer& buffer) const {
    return health_.circuits.is_too_much_for_next(buffer.wire_bytes());
  }
  Duration longest_round_trip() const { return round_trip() + health_.circuits.failover_time(context_.clock.now()); }
  void send_new(DatagramBuffer buffer);
  void send_empty(bool probe, size_t padding = 0);
  void send_unnumbered(DatagramBuffer buffer, bool probe, wire::Lane lane);
  std::string_view fail_of_losses(std::string_view why);
  void on_padded(bool is_probe, size_t padding);
  size_t send_pieces(uint64_t number, DatagramBuffer& buffer, std::optional<wire::Lane> lane);
  size_t hand_over(const DatagramBuffer& buffer, wire::Footer footer, wire::Lane lane);
  void complete(wire::Footer& footer, const DatagramBuffer& buffer);
  size_t transmit(DatagramBuffer& buffer, wire::Footer footer, wire::Lane lane);
  size_t transmit(uint64_t number, DatagramBuffer& buffer, bool with_pieces, size_t charged = 0);
  void tell_time(wire::Footer& footer);
  void give_up(const DatagramBuffer& buffer);
  void for_each_held_frame(const auto& visit) const;

  Context& context_;
  RouterId neighbor_;
  Health& health_;
  bool is_certified_;  // with a capacity
  bool is_paced_;
  bool is_watched_ = false;  // by the pace, though it is certified
  uint64_t capacity_bps_;    // that, or what is advertised in its place
  Instant opened_;
  Liveness liveness_;
  Silence silence_;
  TokenBucket wire_tests_;
  std::optional<TokenBucket> summary_bytes_;  // if the link has a capacity
  TokenBucket routed_bytes_;                  // summaries and traces together, while data is short of the link
  TokenBucket stream_bytes_;                  // all of the control stream, while the link is busy
  Instant last_sent_{};
  Instant last_arrival_{};
  Instant giving_up_since_{};  // on datagrams, with no pause longer than a repair
  Instant last_given_up_{};
  Instant last_hello_ = Instant::never();  // of a long link
  size_t largest_given_up_ = 0;            // in that time
  Instant peer_kept_up_ = opened_;         // by its own word
  bool is_peer_lagging_ = false;
  Ticker lag_notes_{limits::kLagMemory / 2};
  Ticker size_tests_{limits::kHelloPeriod};
  Ticker size_answers_{limits::kHelloPeriod / 2};
  std::string_view broken_;

  Queue queue_;
  SendWindow send_window_;
  ReceiveWindow receive_window_;
  Joiner joiner_;
  ReorderBuffer reorder_buffer_;
  Stream stream_;
  ControlQueue summaries_{8};  // an opening and an answer in each interval, until the first is overdue
  ControlQueue traces_{256};   // all that one asker's budget can have in hand

  SessionTags tags_;
  uint64_t counter_ = 0;
  uint64_t received_bytes_ = 0;  // on the wire
  bool was_rolled_back_ = false;
  MeshTime doubted_ = MeshTime::min();   // when an ACK last came that could not be checked
  std::optional<uint64_t> after_stall_;  // the first number since, until an ACK covers it

  Instant told_time_{};
  std::optional<Duration> lag_in_;
  std::optional<Duration> lag_out_;
  Shift told_shift_{};
  Shift peers_shift_{};
  bool is_peer_caught_up_ = false;
  bool has_told_caught_up_ = false;

  // Last, as a turn reads little of them: see expect().
  ReplayWindow peer_counters_;
  RecentTags peer_tags_;
  // Over several circuits a datagram is fresh though it was overtaken, if that was not long ago.
  std::array<uint64_t, 2> earlier_counters_{};  // the highest, at the last two ticks
  Ticker counter_ticks_{Circuits::kWidestSpread};
  HeededSlowdown slowdown_;
  WireDelay wire_delay_;
  std::deque<uint64_t> chunks_in_flight_;  // their numbers
};

}  // namespace tallymesh::link
