// Where a router's events go: to events.jsonl, to the log, and into memory for whoever is watching.
#pragma once

#include <deque>

#include "operator/files.h"
#include "operator/json.h"

namespace tallymesh {

class EventLog {
 public:
  explicit EventLog(std::filesystem::path file);

  // Takes the time from the host's clock. The line is with the kernel on return, so SIGKILL cannot lose it.
  void record(const pb::Event& event);

  // After the file has been rotated.
  void reopen();

  // The reply to the `events` command.
  Json since(uint64_t cursor) const;

  uint64_t alarms() const { return alarms_; }
  bool failing() const { return failing_; }

 private:
  struct Entry {
    pb::Event event;
    double t;
  };

  void append(const std::string& line);
  void remember(const pb::Event& event, double t);

  std::filesystem::path path_;
  Descriptor file_;
  std::deque<Entry> recent_;
  uint64_t recorded_ = 0;
  uint64_t alarms_ = 0;
  std::string boot_;
  bool failing_ = false;
};

pb::Event alarm(const std::string& detail);

}  // namespace tallymesh
