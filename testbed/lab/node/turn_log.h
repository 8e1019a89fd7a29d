// A row of running totals at the end of each of a router's turns, for bench/phases.py. Samples are a second apart,
// which is longer than most of what happens after a verdict.
#pragma once

#include "lab/log.h"
#include "router/router.h"

namespace tallymesh::lab {

class TurnLog {
 public:
  // Off unless this variable is set, since a row costs three system calls. See journal/runs/where-the-time-goes.md.
  static constexpr const char* kSwitch = "TALLYMESH_RECORD_TURNS";

  // On the thread that takes the turns.
  explicit TurnLog(const std::filesystem::path& file);

  void on_write(std::string_view key, double now);
  void on_turn(const Counters& counters, uint64_t unoffered, double now);

 private:
  // As it lies in the file.
  struct Row {
    double t, computed_s, queued_s, all_threads_s;  // `queued_s`: ready to run, and without a core
    double offered, shed, unoffered, forwarded;
    double signature_checks, searches, advertisements, writes;
    double blame_written_at;  // when the latest went to the disk
  };

  Log log_;
  Descriptor schedstat_;
  std::vector<Row> unwritten_;
  double writes_ = 0;
  double blame_written_at_ = 0;
};

}  // namespace tallymesh::lab
