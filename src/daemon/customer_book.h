// The answer to a customer's complaint. It takes the router's counts of what each customer has sent and lost, adds them
// up for the metrics, and keeps them on disk. A thread of its own uses the disk, and only an ingress starts that.
#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "base/types.h"
#include "daemon/control_server.h"
#include "daemon/customer_files.h"
#include "daemon/customer_sums.h"

namespace tallymesh {

class CustomerBook {
 public:
  using Take = std::function<pb::CustomerCounts()>;

  CustomerBook(asio::io_context& io, const std::filesystem::path& state_dir, Take take);

  const CustomerTotals& totals();
  // The `customer` command.
  void answer(const Json& request, const ControlServer::Reply& reply);
  // The same, for another thread to wait for.
  std::function<Json()> answer(const Json& request);
  // Before the process ends.
  void finish();

 private:
  // `on_read` is called on the disk's thread.
  void read(const Json& request, std::function<void(Json)> on_read);
  void collect();
  // Returns how long to gather the next counts.
  Duration save();
  void save_after(Duration time);
  asio::thread_pool& disk() { return disk_ ? *disk_ : disk_.emplace(1); }

  asio::io_context& io_;
  Take take_;
  asio::steady_timer timer_{io_};
  double taken_at_;
  CustomerTotals totals_;
  std::vector<pb::CustomerCounts> unsaved_;
  CustomerFiles files_;
  std::atomic<size_t> backlog_ = 0;
  std::atomic<double> gap_until_ = 0;  // the end of the latest counts that could not be written
  std::optional<asio::thread_pool> disk_;
};

}  // namespace tallymesh
