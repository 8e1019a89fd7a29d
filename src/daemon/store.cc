#include "daemon/store.h"

#include "base/limits.h"

namespace tallymesh {
namespace {

constexpr Duration kRetryPeriod = 250ms;

// A router that cannot store cannot relay verdicts. If it went on connecting others for Δ, they could seal different
// sets.
constexpr Duration kPatience = 2s;
static_assert(kPatience < std::chrono::seconds(limits::kDelta));

// Time in which the whole process stood still is not held against the disk.
constexpr Duration kLongestTurn = 100ms;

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

bool Store::is_overdue(Instant now) {
  const uint64_t stored = stored_ticket_;
  const bool stuck = std::exchange(stored_when_asked_, stored) == stored && stored < last_ticket_;
  const Duration passed = std::min(now - std::exchange(asked_, now), kLongestTurn);
  waited_ = stuck ? waited_ + passed : 0us;
  return waited_ > kPatience;
}

void Store::fail_writes(bool failing) { failing_ = failing; }

void Store::work(const std::stop_token& stop) {
  if (!database_->damage().empty()) try_write({});  // if this fails, so will the first real write
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
    Entries changes = std::exchange(waiting_, {});
    const uint64_t ticket = last_ticket_;
    lock.unlock();
    const std::string why = try_write(changes);
    why.empty() ? callbacks_.on_stored(stored_ticket_ = ticket) : callbacks_.on_failed(why);
    lock.lock();
    if (why.empty()) continue;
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
