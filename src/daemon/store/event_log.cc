#include "daemon/store/event_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "base/types.h"
#include "daemon/log.h"
#include "operator/evidence_file.h"
#include "operator/wall_clock.h"

namespace tallymesh {
namespace {

constexpr size_t kEventsKept = 2048;
constexpr size_t kLongestBacklog = 16384;  // hours of a disk that hangs, in a few megabytes
constexpr off_t kLongestLine = 1 << 20;
constexpr auto kLongestLogWrite = 2s;
constexpr auto kLogRetryPeriod = 1s;
constexpr double kSameTimeS = 0.1;  // then an event has one date, in the log and for tools
// An accusation brings more within a second, and the syncs of its file would keep the disk from those.
constexpr auto kAccusationFileDelay = 2s;

LogLevel level_of(const pb::Event& logged) {
  const std::string_view event = logged.event();
  if (logged.verdict() == "congested") return LogLevel::info;
  if (event == "alarm") return LogLevel::err;
  if (event == "excluded" || event == "link_down" || event == "circuit_down" || event == "link_blocked" ||
      event == "stalled" || event == "lagging")
    return LogLevel::warn;
  if (event == "epoch" || event == "local_seal" || event == "stored" || event == "announced" || event == "traced")
    return LogLevel::debug;
  return LogLevel::info;
}

// A full disk or a loss of power can leave half a line, which would spoil the next one too.
void cut_unfinished_line(const Descriptor& file) {
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  std::string tail(std::clamp<off_t>(size, 0, kLongestLine), '\0');
  const off_t from = size - std::ssize(tail);
  if (tail.empty() || ::pread(file.get(), tail.data(), tail.size(), from) != std::ssize(tail)) return;
  const auto finished = static_cast<off_t>(tail.rfind('\n') + 1);
  if (finished == 0 && from > 0) {  // that is no event, so it is only ended
    std::ignore = ::write(file.get(), "\n", 1);
  } else if (from + finished < size) {
    std::ignore = ::ftruncate(file.get(), from + finished);
  }
}

}  // namespace

pb::Event alarm(const std::string& detail) {
  pb::Event event;
  event.set_event("alarm");
  event.set_detail(detail);
  return event;
}

EventLog::EventLog(std::filesystem::path file) : path_(std::move(file)), boot_(std::to_string(unix_time())) { open(); }

EventLog::~EventLog() {
  flush();
  writer_.stop();
  writer_.join();
}

void EventLog::follow(MeshTime mesh_time) {
  const double ahead = seconds(mesh_time.time_since_epoch()) - unix_time();
  const std::lock_guard lock(mutex_);
  ahead_of_host_ = std::abs(ahead) < kSameTimeS ? 0 : ahead;
}

void EventLog::record(const pb::Event& event) {
  gather(event);
  hand_over();
}

void EventLog::gather(const pb::Event& event) { gathered_.push_back(remember(event)); }

void EventLog::hand_over() {
  if (gathered_.empty()) return;
  for (const auto& [event, t, mesh_t] : gathered_) {
    if (const LogLevel level = level_of(event); is_logged(level)) write_log_line(level, line_for_people(event, t));
  }
  const size_t count = gathered_.size();
  in_background([this, entries = std::exchange(gathered_, {})] { write(entries); }, count);
}

void EventLog::write(std::span<const Entry> entries) {
  std::string lines;
  for (const Entry& entry : entries) lines += event_line(entry.event, entry.t);
  append(lines);
}

void EventLog::record_evidence(const std::filesystem::path& folder, const std::string& id, const pb::Evidence& evidence,
                               bool shares_disk) {
  EvidenceFile file{folder, id, evidence.SerializeAsString(), shares_disk};
  if (evidence.routers_size() < 2 && !shares_disk) return record_file(std::move(file));
  asio::post(writer_, [this, file = std::move(file)] {
    put_off_.push_back(file);
    if (put_off_.size() > 1) return;
    delay_.expires_after(kAccusationFileDelay);
    delay_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) save_what_was_put_off();
    });
  });
}

void EventLog::save_what_was_put_off() {
  for (const EvidenceFile& file : std::exchange(put_off_, {})) save_or_keep(file, Steady::now());
}

void EventLog::record_pardon(const std::filesystem::path& folder, const pb::Signed& pardon) {
  std::string bytes = pardon.SerializeAsString();
  if (pardons_.emplace(bytes, folder).second) record_file({folder, "", std::move(bytes)});
}

void EventLog::EvidenceFile::save() const {
  if (id.empty()) return save_pardon_beside_evidence(folder, bytes);
  save_evidence(folder, id, bytes, /*trusts_writers=*/is_shared);
}

void EventLog::record_file(EvidenceFile file) {
  // However long the backlog is.
  asio::post(writer_, [this, file = std::move(file), due = Steady::now()] { save_or_keep(file, due); });
}

void EventLog::save_or_keep(const EvidenceFile& file, Time due) {
  run(due, [&] {
    try {
      file.save();
    } catch (const std::exception&) {
      unsaved_.push_back(file);
      if (!has_unsaved_.exchange(true)) retry_evidence_later();
      throw;
    }
  });
}

void EventLog::send_unsaved_evidence_to(const std::filesystem::path& folder) {
  asio::post(writer_, [=, this] {
    for (EvidenceFile& file : unsaved_) file.folder = folder;
    for (EvidenceFile& file : put_off_) file.folder = folder;
  });
}

void EventLog::retry_evidence_later() {
  const auto succeeds = [](const EvidenceFile& file) {
    try {
      file.save();
      return true;
    } catch (const std::exception&) {
      return false;
    }
  };
  retry_.expires_after(kLogRetryPeriod);
  retry_.async_wait([=, this](std::error_code) {
    std::erase_if(unsaved_, succeeds);
    has_unsaved_ = !unsaved_.empty();
    if (has_unsaved_) retry_evidence_later();
  });
}

bool EventLog::failing() const {
  return failing_ || has_unsaved_ || busy_since_.load() < Steady::now() - kLongestLogWrite;
}

void EventLog::flush() {
  hand_over();
  asio::post(writer_, [this] { save_what_was_put_off(); });
  asio::post(writer_, asio::use_future).wait();
}

EventLog::Entry EventLog::remember(const pb::Event& event) {
  Entry entry{event, unix_time(), {}};
  // They would soon push out all that matters.
  if (event.event() == "epoch" || event.event() == "local_seal" || event.event() == "traced") return entry;
  if (event.event() == "alarm") ++alarms_;
  const std::lock_guard lock(mutex_);
  if (recent_.size() == kEventsKept) recent_.pop_front();
  entry.mesh_t = entry.t + ahead_of_host_;
  recent_.push_back(entry);
  ++recorded_;
  return entry;
}

void EventLog::in_background(std::function<void()> work, size_t weight) {
  if (backlog_ >= kLongestBacklog) {
    failing_ = true;
    return;
  }
  backlog_ += weight;
  asio::post(writer_, [this, weight, work = std::move(work), due = Steady::now()] {
    run(due, work);
    backlog_ -= weight;
  });
}

void EventLog::run(Time due, const std::function<void()>& work) {
  busy_since_ = due;
  try {
    work();
  } catch (const std::exception& error) {
    raise_alarm(error.what());
  }
  busy_since_ = Time::max();
}

void EventLog::open() {
  std::filesystem::create_directories(path_.parent_path());
  const std::string what = "open " + path_.string();
  file_ = Descriptor(checked(::open(path_.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0644), what));
  cut_unfinished_line(file_);
}

// Until a new file can be made, the lines go to the old one.
void EventLog::follow_rotation() try {
  struct stat named {};
  struct stat held {};
  const bool is_same = ::stat(path_.c_str(), &named) == 0 && ::fstat(file_.get(), &held) == 0 &&
                       named.st_dev == held.st_dev && named.st_ino == held.st_ino;
  if (!is_same) open();
  is_file_outdated_ = false;
} catch (const std::exception& error) {
  if (!std::exchange(is_file_outdated_, true)) raise_alarm(error.what());
}

void EventLog::append(const std::string& lines) {
  follow_rotation();
  errno = ENOSPC;  // a short write sets none
  const bool written = ::write(file_.get(), lines.data(), lines.size()) == std::ssize(lines);
  const bool was_failing = failing_.exchange(!written);
  if (written) return;
  if (!was_failing) raise_alarm("cannot write " + path_.string() + ": " + std::generic_category().message(errno));
  cut_unfinished_line(file_);
}

void EventLog::raise_alarm(const std::string& detail) {
  const Entry entry = remember(alarm(detail));
  write_log(LogLevel::err, event_json(entry.event, entry.t));
}

Json EventLog::since(uint64_t cursor) const {
  const std::lock_guard lock(mutex_);
  const uint64_t unseen = cursor > recorded_ ? recorded_ : recorded_ - cursor;
  Json events = Json::array();
  for (size_t i = recent_.size() - std::min(unseen, recent_.size()); i < recent_.size(); ++i) {
    events.push_back(event_json(recent_[i].event, recent_[i].mesh_t));
  }
  return {{"events", events}, {"next", recorded_}, {"boot", boot_}, {"now", unix_time() + ahead_of_host_}};
}

}  // namespace tallymesh
