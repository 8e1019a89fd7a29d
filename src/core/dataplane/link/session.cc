#include "dataplane/link/session.h"

#include "wire/control.h"
#include "wire/packet.h"

namespace tallymesh::link {
namespace {

// Numbers travel as 32 bits, so a taped datagram would one day speak for new ones, and forge an ACK. Each datagram
// of the neighbour's lets the numbers advance by a window at most.
static_assert(limits::kReplayWindow * limits::kWindowDatagrams < uint64_t{1} << 31);

// A chunk always travels with an ACK.
constexpr size_t kRoomInChunks = wire::kCoveredSize + wire::kTimesSize + wire::kAckSize + wire::kGapSize;

// Probes of a suspect wire take at most a fiftieth of its capacity.
TokenBucket wire_tests_for(uint64_t capacity_bps) {
  const double most = 1 / seconds(limits::kProbeSpacing);
  const double affordable =
      static_cast<double>(capacity_bps) / 8 / 50 / (wire::kDatagramOverhead + wire::kUnderlayOverhead);
  return {capacity_bps == 0 ? most : std::min(most, affordable), limits::kProbeBurst};
}

std::optional<TokenBucket> summary_bytes_for(uint64_t capacity_bps) {
  const double per_second = limits::urgent_bytes_per_second(static_cast<double>(capacity_bps) / 8);
  return capacity_bps == 0 ? std::nullopt : std::optional(TokenBucket(per_second, per_second));
}

TokenBucket routed_bytes_for(uint64_t capacity_bps) {
  const double per_second = limits::kControlShare * static_cast<double>(capacity_bps) / 8;
  return {per_second, per_second};
}

// With a chunk's worth of debt, its burst must leave a queue room for packets.
TokenBucket stream_bytes_for(uint64_t capacity_bps) {
  const double capacity = static_cast<double>(capacity_bps) / 8;
  return {limits::kStreamShare * capacity, 1 + capacity * seconds(limits::kQueueTime / 4)};
}

}  // namespace

std::optional<TokenBucket> allowance_for(uint64_t capacity_bps) {
  if (capacity_bps == 0) return std::nullopt;
  const double per_second =
      limits::kAllowedShare * static_cast<double>(capacity_bps) / 8 + 2 * limits::urgent_bytes_per_second(0);
  return TokenBucket(per_second, per_second * seconds(2 * limits::kLifetime));
}

Session::Session(Context& context, const wire::Certificate::Link& link, const SessionKeys& keys, Health& health)
    : context_(context),
      neighbor_(link.neighbor),
      health_(health),
      is_certified_(link.capacity_bps > 0),
      is_paced_(health.pace.figure_bps() > 0),
      capacity_bps_(link.capacity_bps),
      opened_(context.clock.now()),
      liveness_(opened_, context.dead_time, health.slowness),
      wire_tests_(wire_tests_for(link.capacity_bps)),
      summary_bytes_(summary_bytes_for(link.capacity_bps)),
      routed_bytes_(routed_bytes_for(link.capacity_bps)),
      stream_bytes_(stream_bytes_for(link.capacity_bps)),
      queue_(link.capacity_bps, context.content_bytes(), context.pool, context.random,
             [this](const FairQueue::Waiting& dropped) { on_overflow(dropped); }),
      send_window_(context.pool),
      joiner_(context.joiners_pool),
      tags_(keys) {}

void Session::prefetch_traffic() const {
  if (send_window_.buffers() == 0 && context_.clock.now() - last_arrival_ > limits::kAckDelay) return;
  peer_counters_.prefetch();
  peer_tags_.prefetch(peer_counters_.highest() + 1);
  send_window_.prefetch();
  queue_.prefetch();
}

void Session::on_datagram(Bytes datagram) {
  wake();
  datagram[0] == static_cast<uint8_t>(wire::DatagramType::kPiece) ? on_piece(datagram) : on_sealed(datagram, {});
}

bool Session::on_train(wire::Datagrams train, JoinedTrains* joined) {
  wake();
  if (train.front().size() > context_.largest_datagram) return false;
  if (const auto content = joined ? joined->find(train, tags_.incoming()) : std::nullopt) {
    on_sealed(train.back(), *content);
    return true;
  }
  DatagramBuffer buffer{context_.joiners_pool.take(std::min(train.size() * train.front().size(), wire::kTrainBytes))};
  const bool is_intact = join_train(tags_.incoming(), train, buffer.bytes);
  if (is_intact) on_sealed(train.back(), buffer.body());
  context_.joiners_pool.give(std::move(buffer.bytes));
  return is_intact;
}

// `joined` is empty, or what join_train has made of this tail and its pieces.
void Session::on_sealed(Bytes datagram, Bytes joined) {
  tags_.prefetch_incoming(datagram.size());
  Counters& counters = context_.counters;
  const auto sealed = wire::SealedDatagram::parse(datagram);
  // Content that no correct router could pass on is refused here, where it is the sender's fault.
  if (!sealed || sealed->content.size() > context_.largest_content()) return counters.count(Reject::kMalformed);
  const auto hash = tags_.check(*sealed);
  if (!hash) return counters.count(Reject::kBadTag);
  was_rolled_back_ |= peer_tags_.has_other(sealed->counter, sealed->tag);
  if (peer_counters_.is_too_old(sealed->counter)) return counters.count(Reject::kOutOfWindow);
  if (peer_counters_.has_seen(sealed->counter)) return counters.count(Reject::kRepeated);
  auto footer = wire::parse_footer(sealed->footer, {receive_window_.next(), send_window_.next()});
  if (!footer) return counters.count(Reject::kMalformed);
  const auto check =
      footer->content == wire::Content::kNothing ? wire::CircuitCheck::parse(sealed->content) : std::nullopt;
  footer->probe |= check.has_value();  // it is no answer, as it still comes from a neighbour that does not hear us
  const uint64_t acked = send_window_.acked();
  if (!is_same_history(*footer)) {
    was_rolled_back_ = true;
    return counters.count(Reject::kOutOfWindow);
  }
  const bool is_fresh =
      sealed->counter > (health_.circuits.are_several() ? earlier_counters_[0] : peer_counters_.highest());
  weigh_counter(sealed->counter);
  peer_tags_.add(sealed->counter, sealed->tag);
  if (is_fresh && !check) on_fresh(*footer, /*is_news=*/send_window_.acked() > acked);
  const size_t wire_bytes = datagram.size() + wire::kUnderlayOverhead;
  health_.fullness.add(context_.clock.now(), wire_bytes);
  received_bytes_ += wire_bytes;
  if (check) return on_circuit_check(*check);
  if (footer->content == wire::Content::kNothing) {
    if (!sealed->content.empty()) on_padded(footer->probe, sealed->content.size());
    return;
  }
  const uint32_t checksum = tags_.checksum(footer->content, *hash, footer->train);
  if (footer->train.pieces == 0) return on_content(*footer, sealed->content, checksum, wire_bytes);
  joined.empty() || receive_window_.is_done(footer->number) ? on_tail(*footer, sealed->content, checksum, wire_bytes)
                                                            : on_joined(*footer, joined, checksum, wire_bytes);
}

void Session::weigh_counter(uint64_t counter) {
  const uint64_t highest = peer_counters_.highest();
  peer_counters_.add(counter);
  const Duration silence = context_.clock.now() - std::exchange(last_arrival_, context_.clock.now());
  if (highest == 0) return;  // what came before the first may have found no session here yet
  health_.wire_loss.on_arrival(std::max(counter, highest) - highest, silence);
  if (counter > highest + 1 && !health_.circuits.are_several())
    silence_.on_loss(context_.clock.now(), static_cast<int64_t>(counter - highest - 1));
}

void Session::on_circuit_check(const wire::CircuitCheck& check) {
  Circuits& circuits = health_.circuits;
  for (size_t lost = circuits.on_check(context_.clock.now(), check); lost > 0; --lost) health_.wire_loss.on_arrival(0);
  if (circuits.has_just_lost_one(context_.clock.now())) health_.wire_loss.excuse();
}

// A piece does not show the neighbour alive, nor the wire sound. Tails are a fair sample of that.
void Session::on_piece(Bytes datagram) {
  Counters& counters = context_.counters;
  const auto piece = wire::Piece::parse(datagram, receive_window_.next());
  if (!piece || datagram.size() > context_.largest_datagram) return counters.count(Reject::kMalformed);
  if (!tags_.has_ticket(*piece)) return counters.count(Reject::kBadTag);
  if (receive_window_.is_done(piece->number) || !joiner_.add(*piece)) return counters.count(Reject::kRepeated);
  weigh_pieces(1, piece->bytes.size());
  take_if_whole(piece->number);
}

void Session::weigh_pieces(size_t pieces, size_t bytes_each) {
  const size_t wire_bytes = bytes_each + wire::kPieceOverhead + wire::kUnderlayOverhead;
  for (size_t piece = 0; piece < pieces; ++piece) health_.fullness.add(context_.clock.now(), wire_bytes);
  received_bytes_ += pieces * wire_bytes;
  receive_window_.weigh(pieces);
}

void Session::on_joined(const wire::Footer& footer, Bytes content, uint32_t checksum, size_t wire_bytes) {
  weigh_pieces(footer.train.pieces, footer.train.piece_bytes);
  if (!take_train({footer.number, footer.base, footer.train, checksum}, content))
    on_content(footer, {}, std::nullopt, wire_bytes);
}

void Session::on_tail(const wire::Footer& footer, Bytes content, uint32_t checksum, size_t wire_bytes) {
  if (!receive_window_.is_done(footer.number))
    joiner_.add({footer.number, footer.base, footer.train, checksum}, content);
  if (!take_if_whole(footer.number)) on_content(footer, {}, std::nullopt, wire_bytes);
}

bool Session::take_if_whole(uint64_t number) {
  auto whole = joiner_.take(number);
  if (!whole) return false;
  const bool is_intact = tags_.has_digest(whole->buffer.body(), whole->tail.train);
  if (!is_intact) context_.counters.count(Reject::kBadTag);
  const bool is_taken = is_intact && take_train(whole->tail, whole->buffer.body());
  context_.joiners_pool.give(std::move(whole->buffer.bytes));
  return is_taken;
}

bool Session::take_train(const Joiner::Tail& tail, Bytes content) {
  size_t largest = 0;
  wire::for_each_frame(content, [&](Bytes frame) { largest = std::max(largest, frame.size()); });
  if (largest > largest_frame_taken(context_.largest_datagram)) {
    context_.counters.count(Reject::kMalformed);
    return false;
  }
  on_content({.content = wire::Content::kFrames, .number = tail.number, .base = tail.base}, content, tail.checksum,
             wire::bytes_on_wire(content.size(), tail.train));
  return true;
}

void Session::on_padded(bool is_probe, size_t padding) {
  if (is_probe && size_answers_.due(context_.clock.now())) send_empty(false, padding);
  if (!is_probe && padding >= doubted_bytes()) health_.doubted_bytes = 0;
}

std::string_view Session::fail_of_losses(std::string_view why) {
  health_.doubted_bytes = std::max(health_.doubted_bytes, largest_given_up_);
  return why;
}

void Session::recertify(uint64_t capacity_bps) {
  wake();
  is_certified_ = capacity_bps > 0;
  queue_.recertify(context_.clock.now(), capacity_bps);
  send_window_.set_spread(0s);
  resize(capacity_bps);
}

void Session::resize(uint64_t capacity_bps) {
  wake();
  capacity_bps_ = capacity_bps;
  summary_bytes_ = summary_bytes_for(capacity_bps);
  resize_budgets();
  shape();
}

void Session::slow_down(uint64_t bps) {
  constexpr uint64_t kMostBps = 1'000'000'000'000;
  if (bps > 0) bps = std::clamp(bps, limits::kLeastMeasuredBps, kMostBps);
  slowdown_.bps = bps;
  slowdown_.has_discarded &= bps > 0;
  slowdown_.tellings = HeededSlowdown().tellings;  // its admission may need a lower figure
  if (is_certified_) resize(capacity_bps_);
  if (!is_certified_ && bps > 0) health_.pace.on_told(context_.clock.now(), static_cast<double>(bps) / 8);
}

void Session::resize_budgets() {
  routed_bytes_.resize_as(routed_bytes_for(capacity_bps_));
  stream_bytes_.resize_as(stream_bytes_for(capacity_bps_));
  wire_tests_.resize_as(wire_tests_for(capacity_bps_));
}

// Takes the ACK. A router that is resumed from a snapshot has forgotten ACKs that it gave, or buffers that it
// sent, and would sign just what a dropper or a forger signs. Whatever asks it to sign comes in a chunk, and so after
// this check of both directions.
bool Session::is_same_history(const wire::Footer& footer) {
  if (footer.covered.value_or(footer.base) > receive_window_.first_missing()) return false;
  if (send_window_.is_in_doubt()) doubted_ = std::max(doubted_, context_.clock.packet_time());
  if (!footer.ack) return true;
  const Instant now = context_.clock.now();
  const bool is_news = footer.ack->next > send_window_.acked();
  const Instant due = send_window_.ack_due(is_news ? footer.ack->next : send_window_.next());
  const auto clocks = clock_reading();
  const auto progress = send_window_.on_ack(now, *footer.ack, clocks ? clocks->round_trip() : 0s);
  if (is_news) silence_.on_answer(now, due);
  if (!is_news && footer.content == wire::Content::kNothing && !footer.probe) silence_.on_hello(now, due);
  if (progress && progress->lost > 0 && !health_.circuits.are_several()) silence_.on_loss(now, progress->lost);
  if (progress) on_progress(*progress, footer.is_lagging);
  return progress.has_value();
}

void Session::on_pause(Duration pause) {
  liveness_.on_pause(pause);
  if (pause >= limits::kStall) after_stall_ = send_window_.next();
}

// The checksum is as for ReceiveWindow::take.
void Session::on_content(const wire::Footer& footer, Bytes content, std::optional<uint32_t> checksum,
                         size_t wire_bytes) {
  // Before it is taken: what has no ACK need not be logged, and looks like loss on the neighbour's own link.
  if (health_.allowance && context_.clock.now() >= health_.allowance_from) {
    if (footer.content == wire::Content::kFrames && !health_.allowance->has_room(context_.clock.now()))
      return context_.counters.count(Reject::kOverBudget);
    health_.allowance->spend(static_cast<double>(wire_bytes));
  }
  if (footer.number > std::max(receive_window_.first_missing(), footer.base) &&
      (!reorder_buffer_.has_room(2 * window_bytes() - limits::kWindowBytes) ||
       (footer.content == wire::Content::kFrames && context_.clock.now() < health_.discards_until))) {
    return context_.counters.count(Reject::kOutOfWindow);
  }
  // A sender that still hears us may give datagrams up in a cut, and keep the link. That loss needs its failure too.
  if (footer.base > receive_window_.first_missing() && liveness_.was_just_silent(context_.clock.now()) &&
      !context_.overload.has(kLagging | kShared)) {
    broken_ = "its datagrams were given up in a silence";
  }
  const auto refusal = receive_window_.take(context_.clock.now(), footer.number, footer.base, checksum);
  const auto pass_on = std::bind_front(&Listener::on_frame, &context_.listener, neighbor_);
  const uint64_t first_missing = receive_window_.first_missing();
  joiner_.forget_below(first_missing);
  reorder_buffer_.release_below(std::min(first_missing, footer.number), pass_on);  // the window base may have risen
  if (refusal) {
    context_.counters.count(*refusal);
  } else if (!checksum) {
    return;
  } else if (footer.content == wire::Content::kChunk) {
    context_.arrivals |= health_.arrival_bit;
    if (!stream_.on_chunk(content)) broken_ = "it overran the control stream";
  } else if (footer.number < first_missing ? !context_.listener.on_frames(neighbor_, content)
                                           : !reorder_buffer_.hold(footer.number, content, pass_on)) {
    context_.counters.count(Reject::kMalformed);
  }
  reorder_buffer_.release_below(first_missing, pass_on);  // before any ACK can leave
}

std::string_view Session::poll() {
  wake();
  const Instant now = context_.clock.now();
  if (!broken_.empty()) return broken_;
  if (queue_.bytes() > 0) tags_.prefetch_outgoing(queue_.bytes());
  // A choked wire still lets the small probes through. But its packets expire, and so draw no report that would move
  // them.
  if (last_given_up_ - giving_up_since_ > limits::kRepairTime)
    return fail_of_losses("it keeps losing datagrams beyond repair");
  liveness_.set_patience(context_.overload.has(kShared) ? context_.overload.patience() : 0s,
                         context_.overload.longest_stall(neighbor_));
  if (liveness_.has_expired(now, longest_round_trip())) {
    largest_given_up_ = 0;  // the small ones are lost too
    return "it fell silent";
  }
  tell_queue_of_lag();
  if (!is_certified_ || is_paced_) follow_pace();
  if (health_.circuits.are_several()) tend_circuits();
  if (stream_.has_unsent() || !summaries_.empty() || !traces_.empty()) send_chunks();
  if (send_window_.oldest_wait(now) > std::max(limits::kStuck, 2 * liveness_.dead_time(now))) {
    // Chunks are never given up, but may be too large as well.
    send_window_.for_each(
        [&](const DatagramBuffer& one) { largest_given_up_ = std::max(largest_given_up_, one.widest_content()); });
    return fail_of_losses("its receipts stopped");
  }
  if (send_window_.buffers() > 0) repair();
  send_frames();
  for (int probes = liveness_.probes_due(now, round_trip()); probes > 0; --probes) send_empty(true);
  watch_for_silence();
  while (health_.wire_loss.is_suspect() && wire_tests_.take(now)) send_empty(true);
  if (health_.doubted_bytes > 0 && !queue_.is_overdrawn() && size_tests_.due(now)) send_empty(true, doubted_bytes());
  const bool has_news = has_told_caught_up_ != context_.caught_up || now > told_time_ + 2s;
  if (has_news || receive_window_.ack_is_due(now) || now - last_sent_ >= liveness_.hello_period()) send_empty(false);
  return {};
}

void Session::flush() {
  wake();
  if (!broken_.empty()) return;
  if (stream_.has_unsent() || !traces_.empty()) send_chunks();
  send_frames();
}

// All that waits for its ACK, and then all that is queued: so the oldest come first.
void Session::for_each_held_frame(const auto& visit) const {
  send_window_.for_each([&](const DatagramBuffer& buffer) {
    if (buffer.content == wire::Content::kFrames) wire::for_each_frame(buffer.body(), visit);
  });
  queue_.for_each_frame(visit);
}

void Session::watch_for_silence() {
  if (silence_.is_silent()) return;
  if (silence_.poll(context_.clock.now(), send_window_.ack_due(), round_trip(), context_.overload.turns()))
    send_empty(true);
  if (!silence_.is_silent()) return;
  ++context_.counters.silences;
  strand_frames();
}

void Session::strand_frames() {
  for_each_held_frame([this](Bytes frame) { context_.listener.on_stranded(frame); });
}

// Of a fast link: its queue, and what it carries until a datagram has been repaired and acknowledged. Beyond the least
// window a receiver allows twice as much, since the two ends measure the round trip apart.
size_t Session::window_bytes() const {
  const Duration time = limits::kQueueTime + limits::kAckDelay + 3 * round_trip();
  return std::clamp<size_t>(capacity_bps_ / 8000 * (time / 1ms), limits::kWindowBytes,
                            limits::kWindowDatagrams * wire::kTrainBytes / 2);
}

bool Session::send_unshaped(Bytes frames) {
  wake();
  if (send_window_.buffers() + queue_.buffers() >= limits::kWindowDatagrams) return false;
  DatagramBuffer buffer{.bytes = context_.pool.take(), .data_bytes = static_cast<uint32_t>(frames.size())};
  append(buffer.bytes, frames);
  send_new(std::move(buffer));
  return true;
}

// A chunk goes before packets, so it may not hold a thin link for as long as they can wait. And where large datagrams
// are lost the records must still cross, as the neighbour goes on sealing.
size_t Session::chunk_bytes() const {
  constexpr size_t kLeast = 600;        // or headers would take much of it
  constexpr size_t kAsGreetings = 192;  // so that they pass any wire over which a session can open
  if (health_.doubted_bytes > 0) return kAsGreetings;
  const auto fits = static_cast<size_t>(static_cast<double>(capacity_bps_) / 8 * seconds(limits::kQueueTime / 2));
  return std::min(wire::content_of(1, datagram_bytes()), capacity_bps_ == 0 ? SIZE_MAX : std::max(fits, kLeast));
}

// A stall may have been a restore, and the summary may lack what was sent after the snapshot. An ACK will tell.
bool Session::may_send_summary() {
  if (summaries_.empty()) return false;
  if (after_stall_ == send_window_.next() && send_window_.has_window()) send_new({context_.pool.take()});
  if (after_stall_ < send_window_.covered()) after_stall_.reset();
  return !after_stall_ && (!summary_bytes_ || summary_bytes_->has_room(context_.clock.now()));
}

// Epochs agree only if records cross the mesh in time, and a summary that is overdue counts against its segment. So
// summaries enter the stream only as it runs dry, and traces after them. Both go before data, and any router can have
// them sent here. So they get only a part of a link that data is short of, and summaries also what reports leave of
// theirs.
void Session::admit_routed() {
  const Instant now = context_.clock.now();
  const bool is_contested =
      queue_.has_backlog() || (queue_.load() > 0 && health_.last_overflow > now - limits::kNormalLossTime);
  while (stream_.is_running_dry(chunk_bytes())) {
    const bool has_room = !is_contested || routed_bytes_.has_room(now);
    if (!has_room && !queue_.has_urgent_to_spare(now)) return;
    const bool is_summary = may_send_summary();
    if (!is_summary && (traces_.empty() || !has_room)) return;
    const Buffer message = (is_summary ? summaries_ : traces_).next();
    if (is_summary && summary_bytes_) summary_bytes_->spend(static_cast<double>(message.size()));
    const size_t headers = stream_.has_unsent() ? 0 : wire::kDatagramOverhead + wire::kUnderlayOverhead;
    const auto cost = static_cast<double>(headers + message.size());
    if (is_contested) has_room ? routed_bytes_.spend(cost) : queue_.spend_urgent(cost);
    stream_.write(message);
    context_.counters.control.messages.at(wire::kind_of(message)).add(message.size());
  }
}

void Session::send_chunks() {
  while (!chunks_in_flight_.empty() && chunks_in_flight_.front() < send_window_.base()) chunks_in_flight_.pop_front();
  while (send_window_.has_window() && chunks_in_flight_.size() < Stream::kWindow && !queue_.is_overdrawn()) {
    const bool is_free = queue_.is_idle(context_.clock.now());
    if (!is_free && !stream_bytes_.has_room(context_.clock.now())) return;
    admit_routed();
    if (!stream_.has_unsent() || !send_window_.has_window()) return;
    DatagramBuffer buffer{context_.pool.take(std::min(stream_.unsent(), chunk_bytes())), wire::Content::kChunk};
    stream_.put_chunk(buffer.bytes, chunk_bytes() - kRoomInChunks);
    if (!is_free)
      stream_bytes_.spend(
          static_cast<double>(buffer.body().size() + wire::kDatagramOverhead + wire::kUnderlayOverhead));
    chunks_in_flight_.push_back(send_window_.next());
    send_new(std::move(buffer));
  }
}

void Session::give_up(const DatagramBuffer& buffer) {
  if (buffer.content != wire::Content::kFrames) return;
  wire::for_each_frame(buffer.body(), std::bind_front(&Listener::on_given_up, &context_.listener));
}

void Session::abandon() {
  // The neighbour may have ended it for what we gave up, before we had seen that only large datagrams are lost.
  if (context_.clock.now() - last_given_up_ <= limits::kRepairTime) fail_of_losses({});
  if (!silence_.is_silent()) strand_frames();
  queue_.for_each_frame([&](Bytes frame, const wire::FrameMetadata& metadata) {
    if (wire::is_packet(frame)) context_.counters.count(Drop::kLinkDown);
    context_.listener.on_given_up(frame, metadata);
  });
  send_window_.for_each([&](const DatagramBuffer& buffer) { give_up(buffer); });
}

bool Session::holds(Bytes prefix, size_t* searched) const {
  HeaderSearch search(prefix);
  send_window_.for_each([&](const DatagramBuffer& buffer) {
    search.look_in(buffer);
    if (searched) *searched += buffer.prints.size();
  });
  queue_.search(search);
  if (searched) *searched += search.looks();
  return search.is_found();
}

}  // namespace tallymesh::link
