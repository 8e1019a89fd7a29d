// The inside of a Daemon. It has a file for each job:
//   daemon.cc        starting and stopping, and the clocks
//   loop_packets.cc  a turn: from the socket and the TUN device to the router, and back
//   loop_disk.cc     the store, events and evidence files
//   loop_control.cc  commands, reloads and metrics
#pragma once

#include <asio/signal_set.hpp>
#include <deque>

#include "daemon/commands.h"
#include "daemon/control_server.h"
#include "daemon/daemon.h"
#include "daemon/early_drop.h"
#include "daemon/egress_drop.h"
#include "daemon/firewall_gate.h"
#include "daemon/host_guard.h"
#include "daemon/metrics.h"
#include "daemon/neighbors.h"
#include "daemon/reloader.h"
#include "daemon/restore_watch.h"
#include "daemon/route_follower.h"
#include "daemon/scrape_server.h"
#include "daemon/store.h"
#include "daemon/systemd.h"
#include "daemon/table_choice.h"
#include "daemon/tun.h"
#include "daemon/turns.h"
#include "daemon/underlay_watch.h"
#include "daemon/working_memory.h"
#include "operator/key_files.h"

namespace tallymesh {

class Daemon::Loop final : private Host {
 public:
  Loop(Daemon& daemon, const std::filesystem::path& config_file, Wrapper& wrapper);

 private:
  friend Daemon;

  MeshTime wall_clock() const;
  Duration clock_offset() const { return wall_clock().time_since_epoch() - read_clock().time_since_epoch(); }
  void open_tun();
  void watch_underlay();
  RouterConfig for_router(const DaemonConfig& config) const;
  void start_router();
  void await_signal();

  void notice_restore();
  void notice_pause();
  Instant turn();
  bool read_socket();
  bool read_tun();
  void give_to_host(Bytes packet);
  void on_written(Instant began, Instant ended);
  void relay();
  void flush();
  void save_new_evidence();
  void save_pardons();
  void transmit(RouterId neighbor, Bytes datagram);

  void send(RouterId neighbor, Bytes datagram) override;
  crypto::Secret fresh_seed() override { return fresh_secret(); }
  uint64_t socket_drops() const override { return socket_.receive_overflows(); }
  std::optional<MeshTime> synchronised_time() const override;
  void deliver(Bytes packet) override;
  // Neither list will do alone. Only the routes show `ip route add local`, but they come some time after the start, and
  // lag by a whole table's dump whenever notifications were lost.
  bool is_own(const wire::Address& address) const override {
    return guard_ && (guard_->is_own(address) || kernel_routes_.is_local(address));
  }
  wire::NextHops next_hops(const wire::IpHeader& header) override;
  void store(uint64_t ticket, const std::string& key, const std::string& value) override;
  void erase_mark() override { mark_.erase(); }
  void mark_store() override { mark_.vouch(clock_offset()); }
  void log(const pb::Event& event) override;

  void on_stored(uint64_t ticket);
  void on_store_failed(const std::string& why);
  void on_command(const Json& request, const ControlServer::Reply& reply);
  void reply_when_stored(const ControlServer::Reply& reply);
  void reload(const ControlServer::Reply& reply);
  std::string refusal_of(const DaemonConfig& next) const;
  void apply(const DaemonConfig& next);
  void listen_on(const Endpoint& listen);
  ProcessStatus process() const;
  std::optional<Snapshot> snapshot_from_another_thread();

  Daemon& daemon_;
  Wrapper& wrapper_;
  asio::io_context io_{1};
  asio::signal_set signals_{io_, SIGTERM, SIGINT, SIGHUP};
  DaemonConfig config_;
  WorkingMemory memory_{
      WorkingMemory::bytes_for(wire::Certificate::read(config_.router.certificate).value_or(wire::Certificate()))};
  Neighbors neighbors_;
  Instant now_;
  UdpSocket socket_;
  std::optional<UnderlayWatch> underlay_;
  std::optional<Tun> tun_;
  std::optional<HostGuard> guard_;
  FirewallGate gate_{[this] { return guard_->is_firewall_in_force(); }, [this](Bytes packet) { give_to_host(packet); }};
  std::optional<Departures> departures_;
  EarlyDrop early_drop_;
  EgressDrop egress_drop_{thread_time};
  KernelRoutes kernel_routes_;
  std::optional<NextHopLog> next_hop_log_;
  std::optional<TableChoice> tables_;
  std::optional<RouteFollower> follower_;
  std::optional<EventLog> events_;
  Mark mark_{config_.mark_file()};
  std::optional<Store> store_;
  RestoreWatch restores_;
  std::optional<Router> router_;
  std::vector<std::string> unsaved_evidence_;
  uint64_t last_ticket_ = 0;
  uint64_t stored_ticket_ = 0;
  std::deque<std::pair<uint64_t, ControlServer::Reply>> awaiting_disk_;  // by ticket
  uint64_t unfit_for_host_ = 0;
  uint64_t before_routes_ = 0;
  Duration hosts_time_in_turn_{};
  bool store_failing_ = false;
  bool reload_failed_ = false;
  Watchdog watchdog_;
  Turns turns_;
  Reloader reloader_;
  std::optional<ControlServer> control_;
  std::optional<ScrapeServer> metrics_;
};

}  // namespace tallymesh
