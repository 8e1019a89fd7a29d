#include "daemon/reloader.h"

#include <asio/post.hpp>

namespace tallymesh {

std::string needs_restart(const DaemonConfig& old, const DaemonConfig& next) {
  const std::pair<const char*, bool> fixed[] = {
      {"operator_key", old.router.operator_key == next.router.operator_key},
      {"key", old.router.key_seed == next.router.key_seed},
      {"listen", old.listen == next.listen},
      {"tun", old.tun == next.tun},
      {"dscp", old.dscp == next.dscp},
      {"state_dir", old.state_dir == next.state_dir},
      {"control_socket", old.control_socket == next.control_socket},
      {"events", old.events == next.events},
      {"metrics", old.metrics == next.metrics},
      {"offloads", old.offloads == next.offloads},
      {"batch_ms", old.batch == next.batch},
      {"interval_s", old.router.interval == next.router.interval},
      {"dead_time_ms", old.router.dead_time == next.router.dead_time},
      {"datagram_bytes", old.router.datagram_bytes == next.router.datagram_bytes}};
  for (const auto& [key, same] : fixed) {
    if (!same) return std::string("'") + key + "' changes only with a restart";
  }
  return {};
}

void Reloader::reload(const Done& done) {
  waiting_.push_back(done);
  if (waiting_.size() == 1) begin();
}

// The kernel has the last word, so nothing else changes until it has taken the routes.
void Reloader::begin() {
  const auto next = std::make_shared<DaemonConfig>();
  const auto read = [=, this] { *next = read_daemon_config(file_); };
  const auto set_routes = [=, this] {
    if (tun_) tun_->set_routes(next->routes);
  };
  const auto apply = [=, this] {
    apply_(*next);
    finish("");
  };
  const auto check = [=, this] {
    const std::string refusal = check_(*next);
    refusal.empty() ? step(set_routes, apply) : finish(BadInput(file_, refusal).what());
  };
  step(read, check);
}

void Reloader::finish(const std::string& refusal) {
  waiting_.front()(refusal);
  waiting_.pop_front();
  if (!waiting_.empty()) begin();
}

void Reloader::step(std::function<void()> work, std::function<void()> next) {
  asio::post(thread_, [this, work = std::move(work), next = std::move(next)]() mutable {
    try {
      work();
      asio::post(loop_, std::move(next));
    } catch (const std::exception& error) {
      asio::post(loop_, std::bind_front(&Reloader::finish, this, std::string(error.what())));
    }
  });
}

}  // namespace tallymesh
