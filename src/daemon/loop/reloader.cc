#include "daemon/loop/reloader.h"

#include <asio/post.hpp>

namespace tallymesh {

void Reloader::reload(const Done& done) {
  waiting_.push_back(done);
  if (waiting_.size() == 1) begin();
}

// The kernel has the last word, so nothing else changes until it has taken the routes.
void Reloader::begin() {
  const auto next = std::make_shared<DaemonConfig>();
  const auto read = [=, this] { *next = read_daemon_config(file_); };
  const auto set_routes = [=, this] {
    if (routes_) routes_->reconfigure(*next);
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

void Reloader::go_on(const std::function<void()>& next) try { next(); } catch (const std::exception& error) {
  finish(error.what());
}

void Reloader::step(std::function<void()> work, std::function<void()> next) {
  asio::post(thread_, [this, work = std::move(work), next = std::move(next)]() mutable {
    try {
      work();
      asio::post(loop_, std::bind_front(&Reloader::go_on, this, std::move(next)));
    } catch (const std::exception& error) {
      asio::post(loop_, std::bind_front(&Reloader::finish, this, std::string(error.what())));
    }
  });
}

}  // namespace tallymesh
