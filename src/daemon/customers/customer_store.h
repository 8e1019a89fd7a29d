// The answer to a customer's complaint. It takes the router's counts of what each customer has sent and lost, adds them
// up for the metrics, and keeps them on disk. Threads of its own use the disk, and start when they are needed.
#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "base/types.h"
#include "daemon/api/control_server.h"
#include "daemon/customers/customer_files.h"
#include "daemon/customers/customer_sums.h"
#include "daemon/customers/nested_customers.h"
#include "operator/daemon_config.h"

namespace tallymesh {

class CustomerStore {
 public:
  struct Source {
    std::function<pb::CustomerCounts()> take;
    std::function<MeshTime()> time;
    std::function<bool(const std::string& customer)> has_customer;
  };

  CustomerStore(asio::io_context& io, const DaemonConfig& config, Source source);

  // Once packets can be counted. The time until then is a gap.
  void start();
  // Before the router counts by these.
  void configure(const std::vector<Customer>& customers);
  // Neither this nor a question writes anything.
  const CustomerTotals& totals();
  // The `customer` command.
  void answer(const Json& request, const ControlServer::Reply& reply);
  // Before the process ends.
  void finish();
  // Waits only for what has begun.
  void stop();

  // For copies. The files are for the work that is given to on_files_thread().
  CustomerFiles& files() { return files_; }
  void on_files_thread(std::function<void()> work);
  void sync_soon();  // from such work
  uint64_t saves() const { return saves_; }

 private:
  // `on_read` is called on the disk's thread.
  void read(const Json& request, std::function<void(Json)> on_read);
  void collect();
  // Dates all that has been collected since the last save.
  void date(pb::CustomerCounts& counts) const;
  // Returns how long to gather the next counts.
  Duration save(bool even_if_idle = false);
  void save_after(Duration time);
  // On the disk's thread.
  void write(const pb::CustomerCounts& counts);
  asio::thread_pool& disk();

  asio::io_context& io_;
  Source source_;
  asio::steady_timer timer_{io_};
  using Steady = std::chrono::steady_clock;
  Steady::time_point started_;
  Steady::time_point saved_at_;
  Steady::time_point idle_until_;      // from saved_at_
  std::optional<double> saved_until_;  // the date that saved_at_ was given
  CustomerTotals totals_;
  std::vector<pb::CustomerCounts> unsaved_;
  CustomerFiles files_;
  std::vector<Customer> customers_;
  NestedCustomers nested_;
  bool is_in_use_ = false;  // so idle time is worth a record
  uint64_t saves_ = 0;
  std::atomic<size_t> writes_ = 0;  // that wait for the disk
  std::atomic<size_t> questions_ = 0;
  std::atomic<bool> is_sync_due_ = false;
  std::optional<asio::thread_pool> syncer_;  // so that a slow sync holds up no write and no question
  std::optional<asio::thread_pool> disk_;
};

}  // namespace tallymesh
