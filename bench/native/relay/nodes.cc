#include "relay/nodes.h"

#include <fmt/core.h>

#include "daemon/daemon.h"
#include "daemon/net/udp_socket.h"
#include "operator/authority.h"
#include "relay/attack.h"
#include "wire/datagram.h"

namespace tallymesh::bench {
namespace {

std::string name_of(size_t node) { return fmt::format("n{}", node); }

DaemonConfig config_of(const Place& place) {
  const crypto::SecretKey operator_key({});
  DaemonConfig config{.listen = place.endpoints[place.index], .batch = place.batch(), .log_level = "error"};
  config.router = {operator_key.public_key(), {1, static_cast<uint8_t>(place.index)}};
  config.router.datagram_bytes = place.options.datagram_bytes;
  config.router.requires_ntp = false;
  config.threads = config.min_threads = place.index == 0    ? place.options.threads
                                        : place.is_source() ? 1
                                                            : place.options.sink_threads;
  for (size_t n = 0; n < place.options.customers && place.options.customers > 1; ++n) {
    const auto prefix = wire::Prefix::parse(fmt::format("100.64.{}.0/24", n)).value();
    config.router.customers.push_back({fmt::format("c{}", n), {prefix}});
  }
  CertificateTerms terms{static_cast<RouterId>(place.index), name_of(place.index),
                         crypto::SecretKey(config.router.key_seed).public_keys()};
  terms.prefixes = {fmt::format("10.0.{}.0/24", place.index)};
  for (const size_t neighbor : place.neighbors()) {
    terms.links.push_back(
        {static_cast<RouterId>(neighbor), name_of(neighbor), 1, place.options.capacity_mbps * 1000000});
    config.neighbors[name_of(neighbor)] = place.endpoints[neighbor];
  }
  config.router.certificate = issue_certificate(terms, operator_key);
  return config;
}

class RouterNode final : public Node, Wrapper {
 public:
  RouterNode(const Place& place, const std::filesystem::path& folder)
      : place_(place),
        daemon_(write_daemon_config(folder / name_of(place.index), config_of(place)),
                place.traffic || place.options.harm != Harm::kNone ? static_cast<Wrapper*>(this) : nullptr) {}

  void run() override { daemon_.run(); }

 private:
  bool uses_the_kernels_wires() const override { return true; }
  Stage* stage() override { return place_.traffic ? nullptr : &attack_; }
  void on_event(const pb::Event& event) override {
    if (place_.traffic) note(place_.findings, event);
  }
  void before_poll(Daemon& daemon) override {
    if (place_.is_source()) wanted_ = place_.traffic->send([&](Bytes packet) { daemon.offer(packet); });
  }
  Instant after_poll(Daemon&) override { return wanted_; }
  bool on_deliver(Bytes packet) override {
    place_.traffic->receive(packet);
    return false;
  }

  Place place_;
  Attack attack_{place_.options, place_.findings};
  Instant wanted_ = Instant::max();
  Daemon daemon_;
};

class BareNode final : public Node {
 public:
  explicit BareNode(const Place& place)
      : place_(place),
        first_hop_(place.neighbors().front()),
        socket_(place.endpoints[place.index], place.options.datagram_bytes, true),
        timer_(io_, place.batch(), [this] { return turn(); }),
        filling_(place.endpoints.size()) {
    timer_.wake_on(socket_.descriptor());
  }

  void run() override { io_.run(); }

 private:
  Instant turn() {
    do {
      const auto batch = socket_.receive(arrivals_);
      for (const auto& datagram : batch) {
        wire::for_each_frame(datagram.bytes, [&](Bytes packet) {
          place_.traffic ? place_.traffic->receive(packet) : queue(packet[kSinkByte], packet);
        });
      }
    } while (!socket_.was_emptied());
    const Instant wanted =
        place_.is_source() ? place_.traffic->send([&](Bytes packet) { queue(first_hop_, packet); }) : Instant::max();
    for (size_t next = 0; next < filling_.size(); ++next) send(next);
    socket_.flush();
    return wanted;
  }

  void queue(size_t next, Bytes packet) {
    if (filling_[next].size() + wire::kFrameOverhead + packet.size() > place_.options.datagram_bytes) send(next);
    wire::put_frame(filling_[next], packet);
  }

  void send(size_t next) {
    if (!filling_[next].empty()) socket_.send(place_.endpoints[next], filling_[next]);
    filling_[next].clear();
  }

  Place place_;
  size_t first_hop_;
  asio::io_context io_{1};
  UdpSocket socket_;
  UdpSocket::Arrivals arrivals_{socket_};
  LoopTimer timer_;
  std::vector<Buffer> filling_;  // a datagram for each node
};

}  // namespace

// Waking a sleeping sink is charged to the relay, and a faster sink sleeps more. So at full rate the ends go by a
// clock.
Duration Place::batch() const {
  if (traffic && options.packets_per_second == 0) return 100us * (is_source() ? 1 : (options.sinks() + 3) / 4);
  return Duration(static_cast<int64_t>(1000 * options.batch_ms));
}

std::vector<size_t> Place::neighbors() const {
  if (index > 0) return {!options.direct ? 0 : is_source() ? index + options.pairs : index - options.pairs};
  std::vector<size_t> all;
  for (size_t node = 1; node < endpoints.size(); ++node) all.push_back(node);
  return all;
}

std::unique_ptr<Node> make_router(const Place& place, const std::filesystem::path& folder) {
  return std::make_unique<RouterNode>(place, folder);
}

std::unique_ptr<Node> make_bare(const Place& place) { return std::make_unique<BareNode>(place); }

}  // namespace tallymesh::bench
