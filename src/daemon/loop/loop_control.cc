#include <absl/cleanup/cleanup.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <future>

#include "daemon/host_check.h"
#include "daemon/log.h"
#include "daemon/loop/loop.h"
#include "daemon/net/tcp_listener.h"

namespace tallymesh {
namespace {

constexpr auto kScrapePatience = 2s;

}  // namespace

void Daemon::Loop::on_command(const Json& request, const ControlServer::Reply& reply) {
  notice_pause();
  if (const auto taken = wrapper_.on_command(daemon_, request)) return reply(*taken);
  if (request.at("command") == "reload") {
    const std::string failed_check = request.value("failed_check", "");
    return failed_check.empty() ? reload(reply) : end_reload(reply, failed_check);
  }
  if (request.at("command") == "customer") return customers_.answer(request, reply);
  if (request.at("command") == "files" || request.at("command") == "probes" || request.at("command") == "signed" ||
      (request.at("command") == "status" && request.value("full", false)))
    return reply_with_map(request, reply);
  const Json answer = run_command(command_target(), request);
  changes_the_router(request) ? reply_when_stored(reply) : reply(answer);
}

// To write a large map as JSON takes a tenth of a second, for which forwarding must not wait.
void Daemon::Loop::reply_with_map(const Json& request, const ControlServer::Reply& reply) {
  if (!map_writer_) map_writer_.emplace(1);
  asio::post(*map_writer_, [reply, answer = answer_question(command_target(), request)] { reply(answer()); });
}

CommandTarget Daemon::Loop::command_target() {
  date_events();
  return {*router_, *events_, config_, [this] { return process(); }};
}

// A port that is taken must not keep the router from forwarding. Each reload tries it again.
void Daemon::Loop::serve_noc() try {
  NocServer::Terms terms{config_.router.certificate, config_.noc_keys};
  if (noc_) return noc_->set_terms(std::move(terms));
  if (!config_.noc) return;
  noc_.emplace(io_, *config_.noc, config_.router.key_seed, std::move(terms),
               [this](const Json& request, const NocServer::Reply& reply) {
                 notice_pause();
                 if (request.at("command") != "customer") return reply(answer_question(command_target(), request));
                 customers_.answer(request, [reply](const Json& answer) { reply([answer] { return answer; }); });
               });
} catch (const std::runtime_error& error) {
  log(alarm(error.what()));
}

void Daemon::Loop::reload(const ControlServer::Reply& reply) {
  reloader_.reload(std::bind_front(&Loop::end_reload, this, reply));
}

void Daemon::Loop::end_reload(const ControlServer::Reply& reply, const std::string& refusal) {
  reload_failed_ = !refusal.empty();
  pb::Event done;
  done.set_event("reloaded");
  log(reload_failed_ ? alarm("the reload failed: " + refusal) : done);
  reply(reload_failed_ ? Json{{"error", refusal}} : Json::object());
}

// Throws if it is taken. On the same port, the router's own listener could be what is in the way.
void Daemon::Loop::try_noc_at(const Endpoint& next) {
  if (next.port == noc_->port()) noc_.reset();
  const absl::Cleanup listen_again = [this] { serve_noc(); };
  asio::thread_pool idle(0);
  const TcpListener trial(idle, next, "the NOC");
}

std::string Daemon::Loop::refusal_of(const DaemonConfig& next) {
  if (std::string refusal = needs_restart(config_, next); !refusal.empty()) return refusal;
  // The address in use may work, and so is not given up for one that cannot.
  if (next.listen != config_.listen && is_foreign_address(next.listen.address)) return check_listen(next);
  try {
    if (next.listen != config_.listen) socket_.try_address(next.listen);
    if (noc_ && next.noc && next.noc != config_.noc) try_noc_at(*next.noc);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return router_->refusal_of(next.router);
}

void Daemon::Loop::apply(const DaemonConfig& next) {
  customers_.configure(next.router.customers);
  const std::scoped_lock held(worker_lock_);
  router_->reconfigure(for_router(next));
  DaemonConfig old = std::exchange(config_, next);
  config_.tun = std::move(old.tun);  // one that is no longer wanted has lost its routes, and goes with the process
  config_.listen = old.listen;
  if (next.listen != old.listen) listen_on(next.listen);
  if (next.neighbors != old.neighbors) socket_.close_senders();
  if (departures_) departures_.emplace();
  if (learned_) learned_->on_reload();
  neighbors_ = Neighbors(config_);
  if (guard_) guard_->reconfigure(config_);
  events_->send_unsaved_evidence_to(config_.evidence_dir);
  set_log_level(config_.log_level);
  if (next.noc != old.noc) noc_.reset();
  serve_noc();
}

void Daemon::Loop::listen_on(const Endpoint& listen) {
  const int old = socket_.descriptor();
  try {
    socket_.move_to(listen);
    config_.listen = listen;
    if (is_apart_) return;
    timer_.forget(old);
    timer_.wake_on(socket_.descriptor());
  } catch (const std::system_error& error) {  // the address has gone since it was tried
    log(alarm(error.what()));
  }
}

ProcessStatus Daemon::Loop::process() const {
  ProcessStatus process = measure_process();
  const std::scoped_lock held(worker_lock_);
  process.threads = threads_;
  process.helped_batches = crew_.helped_batches();
  process.input_limit_bps = backpressure_.limit_bps();
  socket_.count_drops(process.kernel_drops);
  process.kernel_drops["udp_backlog"] = backpressure_.discarded_datagrams();
  if (tun_) tun_->count_drops(process.kernel_drops);
  if (tun_) process.kernel_drops["early_drop"] = early_drop_.dropped();
  if (tun_) process.kernel_drops["egress_drop"] = egress_drop_.dropped();
  if (tun_) process.kernel_drops["unfit_for_host"] = unfit_for_host_;
  if (tun_) process.kernel_drops["routes_unread"] = before_routes_;
  if (tun_) process.kernel_drops["table_unknown"] = tables_->refused();
  if (underlay_) process.underlay = underlay_->faults();
  if (probes_) probes_->describe(process);
  if (guard_) guard_->add_faults(process.underlay);
  process.kernel_routes = kernel_routes_.prefixes();
  process.route_resyncs = kernel_routes_.resyncs();
  process.alarms = events_->alarms();
  process.disk_failing = store_failing_ || events_->failing();
  process.reload_failed = reload_failed_;
  return process;
}

pb::CustomerCounts Daemon::Loop::take_customer_counts() {
  pb::CustomerCounts counts = router_->take_customer_counts();
  if (!tun_) return counts;
  const uint64_t spoofed = router_->counters().drops().at("spoofed");
  const std::scoped_lock held(worker_lock_);
  edge_drops_.move_into(counts, {tun_->overflows(), tun_->write_errors() + spoofed},
                        [this](const wire::Address& source) {
                          return router_->customer_of(source, kernel_routes_.longest_route_to(source));
                        });
  return counts;
}

CustomerStore::Source Daemon::Loop::customer_source() {
  const auto has_customer = [this](const std::string& name) {
    return (tun_ && name == kOtherCustomer) || std::ranges::count(config_.router.customers, name, &Customer::name) > 0;
  };
  return {[this] { return take_customer_counts(); }, [this] { return router_->mesh_time(read_clock()); }, has_customer};
}

std::optional<Snapshot> Daemon::Loop::snapshot_from_another_thread() {
  std::packaged_task task([this] {
    notice_pause();
    return Snapshot{router_->status(Router::Detail::kBrief), process(), customers_.totals()};
  });
  auto snapshot = asio::post(io_, std::move(task));
  if (snapshot.wait_for(kScrapePatience) != std::future_status::ready) return std::nullopt;
  return snapshot.get();
}

}  // namespace tallymesh
