// The events that date verdicts. A verdict outlasts a restart and any number of other events, so these do too: all of
// blame, and of other verdicts the beginning of those in force. Nothing but an answer's dates rests on them, so their
// file is not synced, and a failure to write it is no alarm.
//
// They are dated by mesh time, and move with its steps, as harm does. But a step may be to a wrong time, and the way
// back may come after a restart. So the date that a known time gave is kept too, and the next start goes back to it.
#pragma once

#include <asio/thread_pool.hpp>
#include <deque>
#include <mutex>
#include <set>

#include "operator/json.h"

namespace tallymesh {

class VerdictEvents {
 public:
  struct Date {
    double t = 0;                 // less the steps that there have been since this start
    std::optional<double> given;  // unless the time was a guess
  };

  // With an empty path, it keeps them only in memory.
  explicit VerdictEvents(std::filesystem::path file);
  ~VerdictEvents();

  // Both pass over other events. `number` counts all events of this boot, from 1.
  void remember(const pb::Event& event, Date date, uint64_t number);
  // From any thread. It never waits for the disk, which may be another than that of the events file.
  void write(const pb::Event& event, Date date);
  void flush();
  // Mesh time has stepped by so many seconds, after which this start is dated `started`. By 0 at the start.
  void on_step(double by, double started);
  double steps() const { return steps_.own; }
  // With those of earlier boots, oldest first.
  Json up_to(uint64_t number) const;
  // The ids of the verdicts whose beginning it has, and not their end.
  std::set<std::string_view> in_force() const;

 private:
  struct Entry {
    pb::Event event;
    Date date;
    uint64_t number = 0;
    bool is_earlier = false;  // than this start
  };
  using Entries = std::deque<Entry>;
  struct Steps {
    double own = 0;
    std::optional<double> earlier;  // none until a step has shown that those were dated by the same clock

    double date_of(const Entry& entry) const { return entry.date.t + (entry.is_earlier ? earlier.value_or(0) : own); }
    bool operator==(const Steps&) const = default;
  };

  static void keep(Entries& entries, Entry entry);
  double shown_date(const Entries::const_iterator& entry) const;
  std::pair<Entries, Steps> take_what_waits();
  void write_what_waits();

  std::filesystem::path file_;
  Entries kept_;
  double started_ = 0;

  std::mutex mutex_;  // for these two, between the writer and the rest
  Entries waiting_;
  Steps steps_;

  // For the writer's thread alone.
  Entries for_file_;
  Steps steps_in_file_;
  size_t lines_to_spare_ = 0;  // until the file is written anew
  asio::thread_pool writer_{1};
};

}  // namespace tallymesh
