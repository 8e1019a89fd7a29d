#include "daemon/store.h"

namespace tallymesh {
namespace {

constexpr std::chrono::milliseconds kRetryPeriod{250};

}  // namespace

Store::Store(std::unique_ptr<Database> database, Callbacks callbacks)
    : database_(std::move(database)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Store::write(uint64_t ticket, const std::string& key, const std::string& value) {
  const std::lock_guard lock(mutex_);
  waiting_[key] = value;
  last_ticket_ = ticket;
  wake_.notify_one();
}

void Store::fail_writes(bool failing) { failing_ = failing; }

void Store::work(const std::stop_token& stop) {
  if (!database_->damage().empty()) try_write({});  // if this fails, so will the first real write
  bool failed = false;
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    Entries changes = std::exchange(waiting_, {});
    const uint64_t ticket = last_ticket_;
    lock.unlock();
    const std::string why = try_write(changes);
    if (why.empty()) callbacks_.on_stored(ticket);
    if (!why.empty() && !failed) callbacks_.on_failed(why);
    failed = !why.empty();
    lock.lock();
    if (!failed) continue;
    waiting_.merge(changes);  // newer values stay
    wake_.wait_for(lock, stop, kRetryPeriod, [] { return false; });
    if (stop.stop_requested()) return;
  }
}

std::string Store::try_write(const Entries& changes) {
  if (failing_) return "database or disk is full";
  try {
    database_->write(changes);
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace tallymesh
