#include "daemon/event_log.h"

#include <fcntl.h>

#include <cstring>

#include "base/types.h"
#include "daemon/log.h"

namespace tallymesh {
namespace {

constexpr size_t kEventsKept = 2048;

double unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

LogLevel level_of(const std::string& event) {
  if (event == "alarm") return LogLevel::err;
  if (event == "excluded" || event == "link_down" || event == "stalled") return LogLevel::warn;
  if (event == "epoch" || event == "stored" || event == "announced") return LogLevel::debug;
  return LogLevel::info;
}

// A full disk or a loss of power can leave half a line, which would spoil the next one too.
void cut_unfinished_line(const Descriptor& file) {
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  off_t end = size;
  for (char last = 0; end > 0 && ::pread(file.get(), &last, 1, end - 1) == 1 && last != '\n';) --end;
  if (end < size) std::ignore = ::ftruncate(file.get(), end);
}

}  // namespace

pb::Event alarm(const std::string& detail) {
  pb::Event event;
  event.set_event("alarm");
  event.set_detail(detail);
  return event;
}

EventLog::EventLog(std::filesystem::path file) : path_(std::move(file)), boot_(std::to_string(unix_time())) {
  reopen();
}

void EventLog::reopen() {
  std::filesystem::create_directories(path_.parent_path());
  const std::string what = "open " + path_.string();
  file_ = Descriptor(checked(::open(path_.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0644), what));
  cut_unfinished_line(file_);
}

void EventLog::record(const pb::Event& event) {
  const double t = unix_time();
  remember(event, t);
  append(json_line(event_json(event, t)));
}

void EventLog::remember(const pb::Event& event, double t) {
  write_log(level_of(event.event()), event_json(event, t));
  if (event.event() == "epoch") return;  // one a second would soon push out all that matters
  if (recent_.size() == kEventsKept) recent_.pop_front();
  recent_.push_back({event, t});
  ++recorded_;
  if (event.event() == "alarm") ++alarms_;
}

void EventLog::append(const std::string& line) {
  errno = ENOSPC;  // a short write sets none
  const bool was_failing = std::exchange(failing_, ::write(file_.get(), line.data(), line.size()) != std::ssize(line));
  if (!failing_) return;
  const std::string why = std::strerror(errno);
  cut_unfinished_line(file_);
  if (!was_failing) remember(alarm("cannot write " + path_.string() + ": " + why), unix_time());
}

Json EventLog::since(uint64_t cursor) const {
  const uint64_t unseen = cursor > recorded_ ? recorded_ : recorded_ - cursor;
  Json events = Json::array();
  for (size_t i = recent_.size() - std::min(unseen, recent_.size()); i < recent_.size(); ++i) {
    events.push_back(event_json(recent_[i].event, recent_[i].t));
  }
  return {{"events", events}, {"next", recorded_}, {"boot", boot_}};
}

}  // namespace tallymesh
