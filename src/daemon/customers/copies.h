// Joins this router's two parts in copies to its links: it owns one, and holds its neighbours'. Neither uses the disk
// on the loop's thread, and what neighbours ask waits on a thread of its own, so it delays no counts.
#pragma once

#include "daemon/customers/copy_owner.h"
#include "daemon/customers/copy_shelf.h"
#include "daemon/customers/customer_store.h"
#include "operator/daemon_config.h"
#include "router/router.h"

namespace tallymesh {

class Copies {
 public:
  Copies(asio::io_context& io, const DaemonConfig& config, Router& router, CustomerStore& book,
         std::function<Instant()> clock);
  ~Copies() { book_.stop(); }

  // These two do not call the router, so it may call them.
  void on_channel_opened(RouterId neighbor);
  void on_message(RouterId neighbor, Bytes bytes);

 private:
  void await_round();
  void begin_round();
  // Unless too much waits for that neighbour already, as behind a disk that does not answer.
  void work_for(RouterId neighbor, bool is_as_holder, std::function<void()> work);
  // From any thread.
  void send(RouterId neighbor, const pb::CopyMessage& message);

  asio::io_context& io_;
  Router& router_;
  CustomerStore& book_;
  std::function<Instant()> clock_;
  asio::steady_timer timer_{io_};
  TokenBucket rounds_{1.0 / 15, 4};
  std::optional<Instant> last_round_;
  uint64_t saves_at_last_round_ = 0;
  std::atomic<bool> is_round_waiting_ = true;
  std::vector<RouterId> neighbors_;
  std::map<std::pair<RouterId, bool>, std::atomic<size_t>> waiting_;
  CopyOwner owner_;
  CopyShelf shelf_;
  asio::thread_pool shelfs_thread_{1};
};

}  // namespace tallymesh
