// The inside of a Daemon. It has a file for each job:
//   daemon.cc        starting and stopping, and the clocks
//   loop_packets.cc  a turn: from the socket and the TUN device to the router, and back
//   loop_crew.cc     the same on several threads
//   loop_planes.cc   the control plane on a thread of its own
//   loop_disk.cc     the store, events and evidence files
//   loop_control.cc  commands, reloads and metrics
#pragma once

#include <asio/signal_set.hpp>
#include <deque>

#include "daemon/api/commands.h"
#include "daemon/api/control_server.h"
#include "daemon/api/metrics.h"
#include "daemon/api/noc_server.h"
#include "daemon/api/scrape_server.h"
#include "daemon/customers/copies.h"
#include "daemon/customers/customer_store.h"
#include "daemon/customers/edge_drops.h"
#include "daemon/daemon.h"
#include "daemon/firewall/host_guard.h"
#include "daemon/kernel/learned_routes.h"
#include "daemon/kernel/route_follower.h"
#include "daemon/kernel/table_choice.h"
#include "daemon/loop/backpressure.h"
#include "daemon/loop/batch.h"
#include "daemon/loop/crew.h"
#include "daemon/loop/loop_timer.h"
#include "daemon/loop/reloader.h"
#include "daemon/loop/worker_lock.h"
#include "daemon/loop/working_memory.h"
#include "daemon/net/early_drop.h"
#include "daemon/net/egress_drop.h"
#include "daemon/net/neighbors.h"
#include "daemon/net/tun.h"
#include "daemon/net/underlay_watch.h"
#include "daemon/probe/link_probes.h"
#include "daemon/store/mesh_folder.h"
#include "daemon/store/restore_watch.h"
#include "daemon/store/store.h"
#include "daemon/systemd.h"
#include "operator/key_files.h"

namespace tallymesh {

class Daemon::Loop final : private Host {
 public:
  Loop(Daemon& daemon, const std::filesystem::path& config_file, Wrapper& wrapper);

 private:
  friend Daemon;

  MeshTime wall_clock() const;
  Duration clock_offset() const { return wall_clock().time_since_epoch() - read_clock().uptime(); }
  void open_tun();
  void watch_underlay();
  RouterConfig for_router(const DaemonConfig& config) const;
  void start_router();
  void await_signal();

  bool has_been_restored(Instant last_turn);
  void notice_restore();
  void notice_pause();
  bool has_core_for_control(bool has_wrapper) const;
  Instant& controls_now() { return is_apart_ ? controls_now_ : now_; }
  void run_apart();
  void carry_packets();
  Instant workers_turn();
  void wake_control();
  void keep_for_control(Bytes link_probe);
  bool controls_turn();
  void raise_alarm(const std::string& fault);  // from either thread

  Instant turn();
  bool read_inputs();
  void tend_host();
  Instant next_turn(bool socket_empty, Instant wanted) const;
  bool read_socket();
  bool has_read_enough() const;
  void read_alone();
  void forward_portion();
  void press_back();
  std::span<const UdpSocket::Datagram> receive(UdpSocket::Arrivals& into);
  void take(std::span<const UdpSocket::Datagram> received, Prework* prework);
  size_t sift(std::span<const UdpSocket::Datagram> received);
  void read_tun();
  size_t offer_segments(std::span<uint8_t> read, uint64_t number);
  void offer(Bytes packet, uint64_t read);
  void give_to_host(Bytes packet, RouterId ingress, bool has_anothers_source);
  void on_written(Instant began, Instant ended);
  void forward();
  void relay();
  bool has_read_a_record();
  void relay_and_obey();
  void send_after(Departures* departures, absl::FunctionRef<void()> work);
  void report_sealed();
  void flush();
  void date_events();
  void adopt_old_dates();
  void save_new_evidence();
  void save_pardons();
  std::optional<Destination> destination_of(RouterId neighbor, wire::Lane lane) const;

  void size_crew();
  void work_shift();
  Crew::Outcome carry(Batch& batch);
  Crew::Outcome read(Batch& batch);
  void read_tun(Batch& batch);
  static void segment(Batch& batch);
  void enter_router(Turnstile& order, uint32_t ticket, Batch& batch, void (Loop::*step)(Batch&));
  void stamp(Batch& batch);
  void route(Batch& batch);
  void seal(Batch& batch);
  void send(const Batch& batch);
  void write(const Batch& batch);

  void send(RouterId neighbor, Bytes datagram) override { send_by(neighbor, {}, datagram); }
  void send_by(RouterId neighbor, wire::Lane lane, Bytes datagram) override;
  bool seals_trains() const override { return true; }
  void send_unsealed(const link::UnsealedTrain& train) override;
  crypto::Secret fresh_seed() override { return fresh_secret(); }
  void hold_worker() override { worker_lock_.lock(); }
  void release_worker() override;
  uint64_t socket_drops() const override {
    const std::scoped_lock held(worker_lock_);
    return socket_.receive_overflows() + backpressure_.discarded_datagrams();
  }
  std::optional<MeshTime> synchronised_time() const override;
  void deliver(Bytes packet) override {
    deliver_guarded(packet, kAnyRouter, [] { return true; });
  }
  void deliver_guarded(Bytes packet, RouterId ingress, absl::FunctionRef<bool()> has_anothers_source) override;
  // Neither list will do alone. Only the routes show `ip route add local`, but they come some time after the start, and
  // lag by a whole table's dump whenever notifications were lost.
  bool is_own(const wire::Address& address) const override {
    return guard_ && (guard_->is_own(address) || kernel_routes_.is_local(address));
  }
  wire::NextHops next_hops(const wire::IpHeader& header) override;
  void store(uint64_t ticket, const std::string& key, const std::string& value) override;
  void erase_mark() override { mark_.erase(); }
  void mark_store() override { mark_.vouch(clock_offset()); }
  void on_record_stored(const std::string& id) override { unsaved_evidence_.push_back(id); }
  void on_copy_channel_opened(RouterId neighbor) override { copies_->on_channel_opened(neighbor); }
  void on_copy_message(RouterId neighbor, Bytes message) override { copies_->on_message(neighbor, message); }
  void log(const pb::Event& event) override;

  void on_stored(uint64_t ticket);
  void on_store_failed(const std::string& why);
  void on_command(const Json& request, const ControlServer::Reply& reply);
  void reply_when_stored(const ControlServer::Reply& reply);
  void reload(const ControlServer::Reply& reply);
  void end_reload(const ControlServer::Reply& reply, const std::string& refusal);
  std::string refusal_of(const DaemonConfig& next);
  void try_noc_at(const Endpoint& next);
  void apply(const DaemonConfig& next);
  void listen_on(const Endpoint& listen);
  void reply_with_map(const Json& request, const ControlServer::Reply& reply);
  void serve_noc();
  CommandTarget command_target();
  ProcessStatus process() const;
  pb::CustomerCounts take_customer_counts();
  CustomerStore::Source customer_source();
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
  const bool is_apart_;  // the control plane has a thread, and `now_` is the worker's
  Instant controls_now_;
  Instant controls_try_{};  // at a turn
  std::atomic<uint32_t> workers_turns_ = 0;
  mutable WorkerLock worker_lock_;
  std::atomic<bool> is_control_woken_ = false;
  UdpSocket socket_;
  UdpSocket::Arrivals arrivals_{socket_};
  std::vector<Bytes> for_router_;
  std::vector<link::SealedTrain> sealed_;  // and not yet reported to the router
  bool flushes_first_ = false;             // see send_after()
  std::vector<Bytes> train_parts_;
  std::optional<UnderlayWatch> underlay_;
  std::optional<Tun> tun_;
  Buffer tun_memory_;
  Segmenter segmenter_;
  KernelRoutes kernel_routes_;
  std::optional<OwnRoutes> own_routes_;
  std::optional<LearnedRoutes> learned_;
  std::optional<HostGuard> guard_;
  std::optional<Departures> departures_;
  EarlyDrop early_drop_;
  Backpressure backpressure_;
  EgressDrop egress_drop_{[] { return processor_time(); }};
  std::optional<NextHopLog> next_hop_log_;
  std::optional<TableChoice> tables_;
  std::optional<RouteFollower> follower_;
  std::optional<EventLog> events_;
  Mark mark_{config_.mark_file()};
  std::optional<Store> store_;
  std::mutex restores_mutex_;  // for these two
  RestoreWatch restores_;
  std::string_view why_restored_;  // until the router knows
  std::optional<Router> router_;
  CustomerStore customers_{io_, config_, customer_source()};
  std::optional<Copies> copies_;
  std::optional<LinkProbes> probes_;  // with underlay_
  std::vector<Buffer> link_probes_;   // that the worker has read for it
  uint64_t link_probes_dropped_ = 0;
  EdgeDrops edge_drops_;
  std::vector<std::string> unsaved_evidence_;
  uint64_t last_ticket_ = 0;
  TokenBucket disk_waits_{0.02, 0.2};  // seconds: too few for a flood of records or a slow disk to make it shed
  uint64_t stored_ticket_ = 0;
  std::deque<std::pair<uint64_t, ControlServer::Reply>> awaiting_disk_;  // by ticket
  uint64_t unfit_for_host_ = 0;
  uint64_t before_routes_ = 0;
  size_t bytes_in_turn_ = 0;
  size_t portion_bytes_ = 0;  // of a backlog: so much is sent on before more is read
  Duration socket_wait_{};    // of the last datagram read, or 0 if no more waited
  bool is_tun_empty_ = true;
  Duration hosts_time_in_turn_{};
  bool store_failing_ = false;
  bool reload_failed_ = false;
  Watchdog watchdog_;
  LoopTimer timer_;
  Reloader reloader_;
  std::optional<ControlServer> control_;
  std::optional<ScrapeServer> metrics_;

  // During a shift, each thing above that changes belongs to one of these.
  struct Turnstiles {
    Turnstile reading;   // the receiving half of the socket and the device, and what is noted of their reads
    Turnstile stamping;  // these two only keep the order
    Turnstile routing;
    Turnstile router;   // also now_, the wrapper, underlay_, tables_, early_drop_ and all that a Host's calls use
    Turnstile sealed;   // sealed_
    Turnstile sending;  // the socket's other half, and departures_
    Turnstile writing;  // the device's, egress_drop_ and edge_drops_
  } turnstiles_;
  size_t threads_ = 1;
  CrewSize crew_size_;
  std::vector<std::unique_ptr<Batch>> batches_;  // one for each thread
  Batch* in_router_ = nullptr;                   // null between shifts
  std::atomic<bool> wants_packets_ = true;       // the router's word, for those outside its turnstile
  bool is_shifts_first_ = false;                 // these three belong to the reading
  Instant last_read_{};
  std::exception_ptr tun_fault_;
  Crew crew_{[this](size_t thread) { return carry(*batches_[thread]); }};
  std::optional<NocServer> noc_;
  std::optional<asio::thread_pool> map_writer_;  // made when it is first needed
  // A used state folder that names no mesh is claimed only once a link shows that the router has the right files.
  bool is_claim_due_ = false;
  std::optional<asio::thread_pool> claimer_;
};

}  // namespace tallymesh
