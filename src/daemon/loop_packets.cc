#include "base/limits.h"
#include "daemon/loop.h"

namespace tallymesh {
namespace {

// A turn reads until the socket is empty, or the router would take a backlog for its neighbours' silence. Only a
// flood meets this bound: it is all that the socket holds, where the kernel charges each datagram some overhead.
constexpr size_t kBytesPerTurn = UdpSocket::kBufferBytes;
constexpr size_t kDatagramOverhead = 512;
constexpr size_t kPacketsPerTurn = 256;

}  // namespace

Instant Daemon::Loop::turn() {
  notice_restore();
  const bool socket_empty = read_socket();
  const bool tun_empty = !tun_ || read_tun();
  early_drop_.on_tun_read(now_, tun_empty);
  if (tun_ && tun_empty) tables_->on_tun_emptied();
  if (store_->is_overdue(now_)) on_store_failed("the disk does not answer");
  wrapper_.before_poll(daemon_);
  router_->poll(now_);
  const Instant wanted = wrapper_.after_poll(daemon_);
  flush();
  if (underlay_) underlay_->poll(now_, [this] { return router_->status(Router::Detail::kNeighbors); });
  save_new_evidence();
  watchdog_.on_turn(now_);
  if (!socket_empty || !tun_empty) return now_;
  // With a TCP flow's whole window in a queue, nothing else would wake us.
  const bool hurries = config_.batch == 0us && router_->has_backlog();
  return hurries ? std::min(wanted, now_ + 1ms) : wanted;
}

// The clock is read before the socket, so the router has seen all that arrived before now_, however long the
// process is kept off its core.
bool Daemon::Loop::read_socket() {
  const Instant began = read_clock();
  Instant flushed = began;
  hosts_time_in_turn_ = 0s;
  for (size_t bytes = 0; bytes < kBytesPerTurn;) {
    now_ = read_clock();
    const auto batch = socket_.receive();
    gate_.on_read();
    if (tun_) egress_drop_.on_read(now_, socket_.was_emptied() ? 0s : socket_.last_wait());
    for (const auto& [datagram, from] : batch) {
      bytes += datagram.size() + kDatagramOverhead;
      const auto neighbor = neighbors_.at(from);
      if (underlay_) {
        const Endpoint* link = neighbor ? &from : neighbors_.find(sender_named_in(datagram));  // as behind NAT
        if (link && !underlay_->on_receive(*link, datagram)) continue;
      }
      if (wrapper_.on_receive(neighbor, datagram)) router_->on_datagram(now_, datagram);
    }
    if (socket_.was_emptied()) return true;
    // The host can take long over each packet, and receipts leave only between turns.
    if (hosts_time_in_turn_ > kPollPeriod) break;
    if (now_ - flushed < kPollPeriod) continue;
    // A router that is short of CPU may read for seconds, as datagrams come about as fast as it takes them.
    now_ - began < limits::kNoticeablePause ? socket_.flush() : relay();  // the first sends the answers to probes
    flushed = now_;
  }
  return false;
}

void Daemon::Loop::relay() {
  if (const uint64_t ticket = store_->stored_ticket(); ticket > stored_ticket_) router_->on_stored(now_, ticket);
  router_->relay(now_);
  socket_.flush();
}

bool Daemon::Loop::read_tun() {
  for (size_t count = 0; count < kPacketsPerTurn; ++count) {
    const Bytes packet = tun_->read();
    if (packet.empty()) return true;
    if (read_clock() - now_ > limits::kNoticeablePause) read_socket();  // or it would be stamped with the time before
    if (!kernel_routes_.is_whole()) {                                   // it could be let out at the wrong router
      ++before_routes_;
      continue;
    }
    if (!tables_->admits(now_, packet, tun_->reads())) continue;
    const auto first_hop = [&] {
      const Route route = router_->route_of(packet);
      return route.size() > 1 ? std::optional(route[1]) : std::nullopt;
    };
    if (const Bytes kept = early_drop_.filter(now_, packet, first_hop); !kept.empty()) router_->on_packet(now_, kept);
  }
  return false;
}

void Daemon::Loop::flush() {
  socket_.flush(departures_ ? &*departures_ : nullptr);
  if (!tun_) return;
  gate_.release();
  tun_->flush();
  const auto sample = departures_->collect();
  const auto neighbor = sample ? neighbors_.at(sample->to) : std::nullopt;
  if (!neighbor) return;
  early_drop_.on_departure(now_, *neighbor, sample->wait);
  if (underlay_) underlay_->on_departure(sample->to, sample->wait);
}

void Daemon::Loop::send(RouterId neighbor, Bytes datagram) {
  if (wrapper_.on_send(neighbor, datagram)) transmit(neighbor, datagram);
}

void Daemon::Loop::transmit(RouterId neighbor, Bytes datagram) {
  const Endpoint* endpoint = neighbors_.find(neighbor);
  if (!endpoint) return;
  socket_.send(*endpoint, datagram);
  if (underlay_) underlay_->on_send(*endpoint, datagram.size());
}

void Daemon::Loop::deliver(Bytes packet) {
  if (wrapper_.on_deliver(packet) && tun_) gate_.pass(packet);
}

// Any router can send anything here. The kernel would take a link-local source for a neighbour, and obey its router
// advertisements. And what it forwards to a neighbour's own address fills that link's wire, past its queue, even on a
// device that the firewall must leave open for customers.
void Daemon::Loop::give_to_host(Bytes packet) {
  const auto header = wire::IpHeader::parse(packet);
  if (!header || is_link_local(header->source) || neighbors_.has(header->destination)) return void(++unfit_for_host_);
  if (!egress_drop_.drops(header->flow)) tun_->write(packet);
}

// The host's whole forwarding path runs within each write, and one datagram may bring a thousand packets.
void Daemon::Loop::on_written(Instant began, Instant ended) {
  hosts_time_in_turn_ += ended - began;
  if (egress_drop_.is_dropping()) egress_drop_.on_written(ended - began);
  egress_drop_.on_time(ended);
  gate_.on_time(ended);
}

wire::NextHops Daemon::Loop::next_hops(const wire::IpHeader& header) {
  return tun_ ? tables_->next_hops(header) : wire::NextHops();
}

}  // namespace tallymesh
