// A batch's way on several threads. Each thread takes its own through every step, so the bytes stay in one core's
// cache:
//
//   read         one thread at a time: this fixes the batches' order
//   segment
//   stamp        in the router, in that order
//   prework      encrypt, join, hash, decrypt
//   route        in the router, in that order
//   seal         hash, cut into pieces
//   send         one at a time, in that order
//   write        one at a time, in that order
//
// So the router sees one sequence of calls, and what it sends leaves in that sequence.
#include "daemon/loop/loop.h"

namespace tallymesh {
namespace {

// Timers wait for a shift's end, and then all threads wait for the timers.
constexpr Duration kLongestShift = 2ms;
// A thread that sleeps between two trains costs its neighbour the waking.
constexpr Duration kBusyPatience = 200us;

}  // namespace

// A router that batches shares its core, so it has none to spare.
void Daemon::Loop::size_crew() {
  if (config_.threads > 1 && config_.batch == 0us && crew_size_.is_due(now_))
    crew_size_.measure(read_clock(), crew_.time_worked(), std::min(config_.threads, usable_cores()));
  const size_t wanted = std::clamp(crew_size_.threads(), config_.min_threads, config_.threads);
  if (wanted == threads_) return;
  threads_ = crew_.hire(wanted);
  while (batches_.size() < threads_) batches_.push_back(std::make_unique<Batch>(socket_));
}

void Daemon::Loop::work_shift() {
  is_shifts_first_ = true;
  wants_packets_ = router_->wants_packets();
  crew_.work({threads_, kLongestShift, crew_size_.threads() > 1 ? kBusyPatience : 0us});
  if (tun_fault_) std::rethrow_exception(tun_fault_);
  if (!wants_packets_) wake_control();  // the turn may go on for long
  now_ = std::max(now_, last_read_);
  report_sealed();
  if (tun_ && socket_.was_emptied()) egress_drop_.on_read(read_clock(), 0s);
}

Crew::Outcome Daemon::Loop::carry(Batch& batch) {
  Crew::Outcome outcome{};
  turnstiles_.reading.pass([&] { outcome = read(batch); });
  if (outcome != Crew::Outcome::kCarried) return outcome;
  if (!batch.reads.empty()) {
    segment(batch);
    enter_router(turnstiles_.stamping, batch.stamping_ticket, batch, &Loop::stamp);
  }
  batch.datagrams.clear();
  for (const UdpSocket::Datagram& datagram : batch.received) batch.datagrams.push_back(datagram.bytes);
  batch.prework.work_on(batch.datagrams);
  enter_router(turnstiles_.routing, batch.routing_ticket, batch, &Loop::route);
  if (!batch.outgoing.empty()) {
    seal(batch);
    turnstiles_.sending.pass(batch.sending_ticket, [&] { send(batch); });
  }
  if (!batch.delivered.empty()) turnstiles_.writing.pass(batch.writing_ticket, [&] { write(batch); });
  batch.clear();
  return outcome;
}

// The device comes before the clock, so that no packet is stamped with a time before a pause in which it came. As on
// one thread, what neighbours have sent goes first.
Crew::Outcome Daemon::Loop::read(Batch& batch) {
  const bool is_first = std::exchange(is_shifts_first_, false);
  if (has_read_enough() || tun_fault_ || (!is_first && worker_lock_.is_awaited())) return Crew::Outcome::kEnough;
  if (tun_ && (is_first || socket_.was_emptied())) read_tun(batch);
  batch.now = last_read_ = read_clock();
  batch.received = receive(batch.arrivals);
  batch.came = batch.now - socket_wait_;
  if (batch.reads.empty() && batch.received.empty()) return Crew::Outcome::kIdle;
  if (!batch.reads.empty()) batch.stamping_ticket = turnstiles_.stamping.draw();
  batch.routing_ticket = turnstiles_.routing.draw();
  return Crew::Outcome::kCarried;
}

void Daemon::Loop::read_tun(Batch& batch) try {
  batch.reads_before = tun_->reads();
  is_tun_empty_ = false;
  for (size_t used = 0; wants_packets_ && used < Batch::kTunBytes && batch.reads.size() < Batch::kTunReads;) {
    const auto read = tun_->read(std::span(batch.tun_memory).subspan(used, kLargestOffloaded));
    is_tun_empty_ = read.empty();
    if (is_tun_empty_) return;
    used += batch.reads.emplace_back(read).size();
  }
} catch (const std::runtime_error&) {
  tun_fault_ = std::current_exception();
}

void Daemon::Loop::segment(Batch& batch) {
  for (uint64_t number = batch.reads_before; const auto read : batch.reads) {
    ++number;
    batch.segmenter.take(read);
    for (Bytes packet; !(packet = batch.segmenter.next()).empty();)
      batch.offered.push_back({batch.prework.keep(packet), number});
  }
}

void Daemon::Loop::enter_router(Turnstile& order, uint32_t ticket, Batch& batch, void (Loop::*step)(Batch&)) {
  order.pass(ticket, [&] {
    turnstiles_.router.pass([&] {
      now_ = std::max(now_, batch.now);
      in_router_ = &batch;
      (this->*step)(batch);
      in_router_ = nullptr;
    });
  });
}

void Daemon::Loop::stamp(Batch& batch) {
  tables_->on_read();
  router_->header_into(&batch.prework);
  for (const auto& [packet, read] : batch.offered) offer(packet, read);
  router_->header_into(nullptr);
  if (!router_->wants_packets()) wants_packets_ = false;
}

void Daemon::Loop::route(Batch& batch) {
  report_sealed();
  take(batch.received, &batch.prework);
  router_->forward();
  if (!batch.outgoing.empty()) batch.sending_ticket = turnstiles_.sending.draw();
  if (!batch.delivered.empty()) batch.writing_ticket = turnstiles_.writing.draw();
}

// Each seal is posted before its train leaves, so the router has it before any ACK.
void Daemon::Loop::seal(Batch& batch) {
  for (Batch::Outgoing& one : batch.outgoing) {
    if (!one.train) continue;
    const auto room = batch.pile.take(one.train->size());
    link::SealedTrain sealed = one.train->write(room);
    one.bytes = room;
    turnstiles_.sealed.pass([&] { sealed_.push_back(std::move(sealed)); });
  }
}

void Daemon::Loop::send(const Batch& batch) {
  for (const auto& [to, bytes, train] : batch.outgoing)
    train ? socket_.send_train(to, bytes, train->piece_size()) : socket_.send(to, bytes);
  socket_.flush(departures_ ? &*departures_ : nullptr);
}

void Daemon::Loop::write(const Batch& batch) {
  const Instant now = read_clock();
  egress_drop_.on_read(now, now - batch.came);
  for (const auto& [packet, ingress, has_anothers_source] : batch.delivered)
    give_to_host(packet, ingress, has_anothers_source);
  tun_->flush();
}

}  // namespace tallymesh
