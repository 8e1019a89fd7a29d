// How a session's buffers and bare footers reach the wire.
#include <cmath>

#include "dataplane/link/session.h"

namespace tallymesh::link {
namespace {

// A piece's header and trailer are written over its neighbours' bytes while it is sent, so no content has to move.
template <size_t kSize>
class Borrowed {
 public:
  Borrowed(Buffer& bytes, size_t at) : bytes_(bytes), at_(at), saved_(load<std::array<uint8_t, kSize>>(&bytes[at])) {}
  Borrowed(const Borrowed&) = delete;
  ~Borrowed() { store(&bytes_[at_], saved_); }

 private:
  Buffer& bytes_;
  size_t at_;
  std::array<uint8_t, kSize> saved_;
};

}  // namespace

size_t Session::datagram_bytes() const {
  constexpr size_t kSmall = 1232;  // fits an MTU of 1,280, over IPv6 too
  return health_.uses_small_datagrams.value_or(false) ? kSmall : context_.datagram_bytes;
}

// No more has to cross than the link would now send.
size_t Session::doubted_bytes() const { return std::min(health_.doubted_bytes, wire::content_of(1, datagram_bytes())); }

// For more than the shortest footer. A chunk must have its ACK, even if datagrams have since become smaller.
size_t Session::room_beside(const DatagramBuffer& buffer) const {
  size_t content_bytes =
      buffer.content == wire::Content::kChunk ? context_.content_bytes() : wire::content_of(1, datagram_bytes());
  if (buffer.train.pieces > 0)
    content_bytes = buffer.train.piece_bytes + wire::kPieceOverhead - wire::kDatagramOverhead - wire::kTrainSize;
  return std::max(content_bytes, buffer.tail.bytes) - buffer.tail.bytes;
}

void Session::repair() {
  const Instant now = context_.clock.now();
  if (now - last_given_up_ > limits::kRepairTime) largest_given_up_ = 0;
  const Duration repair_time = limits::repair_time(liveness_.dead_time(now)) + health_.circuits.failover_time(now);
  const bool has_given_up = send_window_.expire(now, repair_time, [&](const DatagramBuffer& buffer) {
    ++health_.datagrams_abandoned;
    largest_given_up_ = std::max(largest_given_up_, buffer.widest_content());
    give_up(buffer);
  });
  // A measured wire has shown that it is full, so there repairs would feed the loss that they mend. So would
  // those of all that a failed circuit has lost, and those of a flood that the neighbour has discarded.
  const double spare = health_.pace.figure_bps() > 0 || !health_.circuits.terms().empty() || slowdown_.has_discarded
                           ? std::ceil(queue_.spare_bytes(now) / static_cast<double>(context_.datagram_bytes))
                           : INFINITY;
  const auto send_again = [&](uint64_t number, DatagramBuffer& buffer) {
    ++health_.datagrams_repaired;
    // For so long that the strike which one more try may cost has faded before the next.
    if (context_.overload.has(kLagging)) health_.no_bursts_until = now + 4 * limits::kPenaltyHalfLife;
    // The neighbour may only be late. If not, a train's tail makes it say so.
    const bool is_lost = send_window_.is_reported_missing(number);
    // A full buffer drops the end of each burst, so no tail may get through to tell of a loss.
    const bool is_ignored =
        send_window_.attempts(number) > 2 && !is_peer_lagging_ && now - last_arrival_ < limits::kAckDelay;
    if (is_lost || is_ignored) health_.train_length.on_lost(buffer.train.pieces + 1);
    const size_t bytes = transmit(number, buffer, /*with_pieces=*/is_lost);
    if (is_lost) health_.pace.on_repair(bytes, /*is_first=*/send_window_.attempts(number) == 2);
    context_.counters.bytes.repair += bytes;
  };
  send_window_.set_sparing(health_.pace.is_for_a_full_wire() && (queue_.has_backlog() || spare < 1));
  // A shortage or a slow answer has lengthened the dead time, and with it the time for repairs.
  send_window_.set_peer_late(context_.overload.has(kShortage)
                                 ? is_peer_lagging_ || now - last_arrival_ > limits::kAckDelay
                                 : is_peer_lagging_ && health_.slowness.at(now) > limits::kStalledAnswer);
  send_window_.repair(now, send_again, static_cast<int>(std::min<double>(spare, limits::kMostRepairsAtOnce)));
  if (!has_given_up) return;
  if (health_.uses_small_datagrams.has_value()) health_.uses_small_datagrams = true;
  const bool is_anew = now - std::exchange(last_given_up_, now) > limits::kRepairTime;
  if (is_anew || context_.overload.has(kLagging)) giving_up_since_ = std::max(giving_up_since_, now);
  // Only a numbered datagram carries the window base, which releases what the neighbour holds.
  if (send_window_.has_window()) send_new({context_.pool.take()});
}

// Long turns may overflow the wire's buffer. Only in a shared shortage does the neighbour not hold that against it.
void Session::tell_queue_of_lag() {
  queue_.set_lagging(context_.overload.has(kLagging) &&
                     (context_.clock.now() >= health_.no_bursts_until || context_.overload.has(kShared)));
}

void Session::send_frames() {
  const uint64_t first = send_window_.next();
  while (send_window_.has_window()) {
    auto buffer = queue_.pop(context_.clock.now(), receive_window_.ack_is_due(context_.clock.now()));
    if (!buffer) break;
    buffer->train = wire::train_for(buffer->body().size(), datagram_bytes());
    send_new(std::move(*buffer));
  }
  if (send_window_.next() == first) return;
  // A full wire drops the end of a burst, and with it every tail.
  const Duration batch = is_paced_ && slowdown_.bps == 0 ? 0s : context_.batch;
  const size_t datagrams = health_.train_length.datagrams(queue_.bytes_per_second(), batch, datagram_bytes());
  queue_.set_buffer_bytes(wire::content_of(datagrams, datagram_bytes()));
}

bool Session::push(const Origin& origin, Bytes frame, size_t data_bytes) {
  wake();
  const size_t held = send_window_.bytes() + queue_.bytes();
  const bool has_window = send_window_.buffers() + queue_.buffers() < limits::kWindowDatagrams &&
                          (held < limits::kWindowBytes || held < window_bytes());
  if (!has_window || frame.size() > largest_frame_taken(context_.largest_datagram))
    return count_overflow(data_bytes), false;
  if (origin.is_kept && is_too_slow_for_guarantees()) {
    if (slowdown_.bps > 0) tell_of_slowing();
    return count_overflow(data_bytes), false;
  }
  queue_.push(context_.clock.now(), origin, frame, data_bytes);
  return true;
}

void Session::count_overflow(size_t data_bytes) {
  health_.queue_drops += data_bytes > 0;
  health_.last_overflow = context_.clock.now();
  const bool is_for_slowdown = slowdown_.bps > 0 && (!is_certified_ || slowdown_.bps < capacity_bps_);
  if (is_for_slowdown) slowdown_.last_drop = health_.last_overflow;
}

void Session::on_overflow(const FairQueue::Waiting& dropped) {
  count_overflow(dropped.data_bytes);
  context_.listener.on_overflow(dropped.frame, dropped.origin.metadata);
}

void Session::tell_of_slowing() {
  if (!slowdown_.tellings.due(context_.clock.now())) return;
  pb::Control message;
  message.set_slowed(true);
  if (stream().write(as_bytes(message.SerializeAsString())))
    context_.counters.control.messages.at(message.kind_case()).add(message.ByteSizeLong());
}

void Session::on_discarded() {
  const Instant now = context_.clock.now();
  slowdown_.has_discarded = slowdown_.bps > 0;
  if (slowdown_.bps == 0 || !health_.write_offs.take(now)) return;
  slowdown_.is_writing_off = true;
  const bool has_given_up =
      send_window_.give_up_before(Instant::max(), [this](const DatagramBuffer& buffer) { give_up(buffer); });
  slowdown_.is_writing_off = false;
  if (!has_given_up) return;
  slowdown_.last_drop = now;
  tell_of_slowing();
  if (send_window_.has_window()) send_new({context_.pool.take()});  // with the window base
}

// Until the neighbour's admission has come, guaranteed rates can be more than it has asked for. If the queue kept all
// that is within them, it would grow until every packet expired. Within its rate, kept packets and the rest stay below
// this.
bool Session::is_too_slow_for_guarantees() const {
  const bool is_slowed = slowdown_.bps > 0 || (is_certified_ && is_paced_);
  return is_slowed && static_cast<double>(queue_.bytes()) >
                          queue_.bytes_per_second() * seconds(limits::kKeptBurst / 2 + 3 * limits::kQueueTime / 2);
}

void Session::forward() {
  if (!broken_.empty()) return;
  if (queue_.bytes() > 0) send_frames();
  if (receive_window_.ack_is_due(context_.clock.now())) send_empty(false);
}

void Session::send_new(DatagramBuffer buffer) {
  const uint64_t number = send_window_.next();
  is_left_to_host(buffer) ? tags_.lend(buffer) : tags_.seal(buffer);
  health_.train_length.on_sent();
  DatagramBuffer& kept = send_window_.add(context_.clock.now(), std::move(buffer));
  const size_t charged = kept.content == wire::Content::kFrames ? kept.body().size() : 0;
  const size_t size = transmit(number, kept, /*with_pieces=*/true, charged);
  const size_t control = kept.data_bytes == 0 ? size : kept.control_bytes;
  ByteCounters& bytes = context_.counters.bytes;
  bytes.data += kept.data_bytes;
  bytes.control += control;
  if (kept.content == wire::Content::kChunk) {
    context_.counters.control.chunks.add(size);
  } else if (kept.data_bytes == 0) {
    context_.counters.control.bare_frames.add(size - kept.control_bytes);
  }
  bytes.header += size - control - kept.data_bytes;
  context_.counters.packets_forwarded += kept.packets;
  health_.packets_sent += kept.packets;
  health_.data_bytes += kept.data_bytes;
  health_.control_bytes += control;
}

void Session::send_empty(bool probe, size_t padding) {
  DatagramBuffer buffer{context_.pool.take(padding), wire::Content::kNothing};
  buffer.bytes.resize(wire::kHeaderSize + padding);
  send_unnumbered(std::move(buffer), probe, health_.circuits.next_in_turn());
}

// A check stands for no hello, and nothing but its ACK is heeded of its footer.
void Session::tend_circuits() {
  const Instant now = context_.clock.now();
  if (counter_ticks_.due(now)) earlier_counters_ = {earlier_counters_[1], peer_counters_.highest()};
  const auto before = std::tuple(last_sent_, told_time_, has_told_caught_up_);
  for (const wire::CircuitCheck& check :
       health_.circuits.poll(now, is_peer_lagging_ || context_.overload.has(kLagging))) {
    DatagramBuffer buffer{context_.pool.take(), wire::Content::kNothing};
    check.put(buffer.bytes);
    send_unnumbered(std::move(buffer), /*probe=*/false, {check.circuit});
  }
  std::tie(last_sent_, told_time_, has_told_caught_up_) = before;
  send_window_.set_spread(health_.circuits.spread());
  if (const Duration by = health_.circuits.take_lengthening(); by > 0s) send_window_.lengthen(by);
}

void Session::send_unnumbered(DatagramBuffer buffer, bool probe, wire::Lane lane) {
  tags_.seal(buffer);
  const size_t size = transmit(buffer, {.probe = probe}, lane);
  queue_.charge(size + wire::kUnderlayOverhead);
  context_.counters.bytes.control += size;
  (probe ? context_.counters.control.link_probes : context_.counters.control.hellos).add(size);
  health_.control_bytes += size;
  context_.pool.give(std::move(buffer.bytes));
}

// Returns the bytes that it sent. The queue has `charged` for part of them.
size_t Session::transmit(uint64_t number, DatagramBuffer& buffer, bool with_pieces, size_t charged) {
  liveness_.expect_answer(context_.clock.now());
  wire::Footer footer{.content = buffer.content, .number = number, .base = send_window_.base(), .train = buffer.train};
  if (send_window_.covered() < footer.base && room_beside(buffer) >= wire::kCoveredSize) {
    footer.covered = send_window_.covered();
  } else {  // if ACKs are further behind than a window base can be, the neighbour ends the session
    footer.base = number - std::min(number - send_window_.covered(), 2 * limits::kWindowDatagrams - 1);
  }
  const bool is_unsealed = buffer.is_lent && send_window_.attempts(number) == 1;
  const bool is_whole = with_pieces && (buffer.train.pieces == 0 || !is_spread_out(buffer));
  std::optional<wire::Lane> one_lane;
  if (is_whole) one_lane = health_.circuits.lane_for(buffer.wire_bytes());
  size_t size = with_pieces && !is_unsealed ? send_pieces(number, buffer, one_lane) : 0;
  const wire::Lane lane = one_lane ? *one_lane : health_.circuits.lane_for(wire::bytes_on_wire(buffer.tail.bytes, {}));
  size += is_unsealed ? hand_over(buffer, std::move(footer), lane) : transmit(buffer, std::move(footer), lane);
  queue_.charge(size + (with_pieces ? buffer.train.pieces + 1 : 1) * wire::kUnderlayOverhead - charged);
  return size;
}

size_t Session::send_pieces(uint64_t number, DatagramBuffer& buffer, std::optional<wire::Lane> lane) {
  const size_t step = buffer.train.piece_bytes;
  for (uint8_t index = 0; index < buffer.train.pieces; ++index) {
    wire::Piece piece{number, buffer.train.pieces, index, send_window_.attempts(number),
                      buffer.body().subspan(index * step, step)};
    piece.ticket = tags_.ticket(piece);
    const Borrowed<wire::kHeaderSize> header(buffer.bytes, index * step);
    const Borrowed<wire::kPieceTrailerSize> trailer(buffer.bytes, wire::kHeaderSize + index * step + step);
    const auto datagram = std::span(buffer.bytes).subspan(index * step, step + wire::kPieceOverhead);
    wire::finish_piece(datagram, context_.self.id(), piece);
    context_.listener.transmit_by(
        neighbor_, lane ? *lane : health_.circuits.lane_for(datagram.size() + wire::kUnderlayOverhead), datagram);
  }
  return buffer.train.pieces * (step + wire::kPieceOverhead);
}

// Returns the size of the train's datagrams.
size_t Session::hand_over(const DatagramBuffer& buffer, wire::Footer footer, wire::Lane lane) {
  complete(footer, buffer);
  Buffer ends = context_.joiners_pool.take();
  wire::finish_datagram(ends, context_.self.id(), ++counter_, footer);
  const UnsealedTrain train{neighbor_, footer.number, tags_.sending_keys(), buffer.train, buffer.body(), ends, lane};
  context_.listener.transmit_unsealed(train);
  context_.joiners_pool.give(std::move(ends));
  return train.size();
}

void Session::on_train_sealed(const SealedTrain& train) {
  if (tags_.sends_under(train.keys))
    send_window_.on_sealed(train.number, train.seal);  // else it was an earlier session's
}

// Adds what has nothing to do with the buffer, which is about to leave.
void Session::complete(wire::Footer& footer, const DatagramBuffer& buffer) {
  const Instant now = last_sent_ = context_.clock.now();
  footer.is_caught_up = has_told_caught_up_ = context_.caught_up;
  footer.is_lagging = context_.overload.has(kBehind);
  size_t room = room_beside(buffer) - (footer.covered ? wire::kCoveredSize : 0);
  // A chunk keeps no room for a shift, which must not take that of its ACK.
  const size_t for_a_shift = context_.clock.shift() == 0s ? 0 : wire::kShiftSize + wire::kAckSize + wire::kGapSize;
  if (room >= wire::kTimesSize + for_a_shift) tell_time(footer);
  if (footer.time) room -= wire::kTimesSize + (footer.shift == 0s ? 0 : wire::kShiftSize);
  if (context_.edit_footer) context_.edit_footer(neighbor_, footer);
  if (room >= wire::kAckSize + wire::kGapSize) {
    footer.ack =
        receive_window_.ack(now, std::max<size_t>(1, (room - wire::kAckSize - wire::kReceivedSize) / wire::kGapSize));
    const size_t gaps = footer.ack->gaps.size();
    if (gaps > 0 && room >= wire::kAckSize + gaps * wire::kGapSize + wire::kReceivedSize)
      footer.ack->received = static_cast<uint16_t>(received_bytes_ / wire::kReceivedUnit);
  }
}

// Sends what no piece holds, and returns the size of that datagram.
size_t Session::transmit(DatagramBuffer& buffer, wire::Footer footer, wire::Lane lane) {
  complete(footer, buffer);
  const size_t before = buffer.bytes.size();
  const size_t start = buffer.train.bytes();
  const Borrowed<wire::kHeaderSize> header(buffer.bytes, start);
  wire::finish_datagram(buffer.bytes, context_.self.id(), ++counter_, footer, start);
  append(buffer.bytes, tags_.tag(Bytes(buffer.bytes).subspan(start), buffer));
  context_.listener.transmit_by(neighbor_, lane, Bytes(buffer.bytes).subspan(start));
  const size_t size = buffer.bytes.size() - start;
  buffer.bytes.resize(before);
  return size;
}

void Session::tell_time(wire::Footer& footer) {
  const Instant now = context_.clock.now();
  if (now < told_time_ + 1s && now - opened_ >= 1s && lag_out_ && told_shift_ == context_.clock.shift()) return;
  told_time_ = now;
  footer.time = context_.clock.packet_time();
  footer.shift = told_shift_ = context_.clock.shift();
  footer.lag = lag_in_;
}

// Slewing can make the lags seem to add up to a little less than nothing, and so can a liar.
std::optional<ClockReading> Session::clock_reading() const {
  if (!lag_in_ || !lag_out_) return std::nullopt;
  return ClockReading{-*lag_in_, std::max(*lag_out_, -*lag_in_), is_peer_caught_up_,
                      peers_shift_ - context_.clock.shift()};
}

}  // namespace tallymesh::link
