#include "daemon/store/store.h"

#include "base/limits.h"
#include "control/ledger/ledger.h"
#include "daemon/store/sync_count.h"

namespace tallymesh {
namespace {

constexpr Duration kRetryPeriod = 250ms;

// A router that cannot store cannot relay verdicts. If it went on connecting others for Δ, they could seal different
// sets.
constexpr Duration kPatience = 2s;
static_assert(kPatience < std::chrono::seconds(limits::kDelta));

// To tidy takes five syncs, and a record that comes meanwhile must not run out of patience.
constexpr Duration kSlowCommit = kPatience / 8;

// Time in which the whole process stood still is not held against the disk.
constexpr Duration kLongestTurn = 100ms;

// What floods bring, so that all routers write it at once.
bool is_flooded(const Entries::value_type& change) {
  constexpr std::array<std::string_view, 4> kKinds = {"accusation/", "finding/", "slot/",
                                                      verdict::Ledger::kAdmissionsKey};
  return std::ranges::any_of(kKinds, [&](std::string_view kind) { return change.first.starts_with(kind); });
}

bool has_pulse(const Entries& changes) { return changes.contains(std::string(verdict::Ledger::kPulseKey)); }

}  // namespace

Store::Store(std::unique_ptr<Database> database, Callbacks callbacks, Mark* mark)
    : database_(std::move(database)),
      callbacks_(std::move(callbacks)),
      mark_(mark),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Store::write(uint64_t ticket, const std::string& key, const std::string& value) {
  {
    const std::lock_guard lock(mutex_);
    waiting_[key] = value;
    last_ticket_ = ticket;
    if (!value.empty() && !verdict::Ledger::holds_no_record(key)) last_record_ticket_ = ticket;
  }
  if (!is_gathering_) ask_for_commit();
}

void Store::ask_for_commit() {
  {
    const std::lock_guard lock(mutex_);
    is_commit_wanted_ = !waiting_.empty();
  }
  wake_.notify_one();
}

void Store::write_together(absl::FunctionRef<void()> work) {
  const uint64_t before = last_ticket_;
  is_gathering_ = true;
  work();
  is_gathering_ = false;
  if (last_ticket_ != before) ask_for_commit();
}

bool Store::is_overdue(Instant now) {
  const uint64_t stored = stored_ticket_;
  const uint64_t syncs = syncs_counted();
  const bool has_committed = std::exchange(stored_when_asked_, stored) != stored;
  const bool has_synced = std::exchange(syncs_when_asked_, syncs) != syncs;
  const Duration passed = std::min(now - std::exchange(asked_, now), kLongestTurn);
  silence_ = stored < last_ticket_ && !has_committed && !has_synced ? silence_ + passed : 0us;
  ran_ += passed;
  records_since_.try_emplace(last_record_ticket_, ran_);
  records_since_.erase(records_since_.begin(), records_since_.upper_bound(stored));
  return silence_ > kPatience || (!records_since_.empty() && ran_ - records_since_.begin()->second > kPatience);
}

bool Store::await_records(Duration most) {
  const auto are_stored = [this] { return stored_ticket_ >= last_record_ticket_; };
  std::unique_lock lock(mutex_);
  return !are_stored() && committed_.wait_for(lock, most, are_stored);
}

void Store::confirm(uint64_t ticket) {
  {
    const std::lock_guard lock(mutex_);
    stored_ticket_ = ticket;
  }
  committed_.notify_one();
  callbacks_.on_stored(ticket);
}

void Store::fail_writes(bool failing) { failing_ = failing; }

void Store::work(const std::stop_token& stop) {
  if (!database_->damage().empty()) try_write({});  // if this fails, so will the first real write
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return is_commit_wanted_; })) {
    is_commit_wanted_ = false;
    Entries changes = std::exchange(waiting_, {});
    const uint64_t ticket = last_ticket_;
    lock.unlock();
    const std::string why = try_write(changes);
    why.empty() ? confirm(ticket) : callbacks_.on_failed(why);
    if (why.empty()) sync_count_with_pulse(changes);
    if (why.empty() && !is_slow_) database_->prepare_journal();
    lock.lock();
    if (why.empty()) continue;
    waiting_.merge(changes);  // newer values stay
    is_commit_wanted_ = true;
    wake_.wait_for(lock, stop, kRetryPeriod, [] { return false; });
    if (stop.stop_requested()) return;
  }
}

// An idle router writes only its pulse, and so pays for no second sync.
void Store::sync_count_with_pulse(const Entries& changes) {
  const size_t pulses = changes.count(std::string(verdict::Ledger::kPulseKey));
  is_count_owed_ |= changes.size() > pulses;
  if (pulses > 0 && std::exchange(is_count_owed_, false)) database_->sync_count();
}

// Only the pulse tidies. Routers write theirs at different times, but other things all at once, just as blame spreads.
std::string Store::try_write(const Entries& changes) {
  if (failing_) return "database or disk is full";
  try {
    const auto began = std::chrono::steady_clock::now();
    const bool is_ahead =
        !has_pulse(changes) && std::ranges::any_of(changes, is_flooded) && database_->write_ahead(changes);
    if (!is_ahead) database_->write(changes, /*tidies=*/!is_slow_ && has_pulse(changes));
    is_slow_ = std::chrono::steady_clock::now() - began > kSlowCommit;
    if (mark_) mark_->on_commit(database_->progress());
    return {};
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace tallymesh
