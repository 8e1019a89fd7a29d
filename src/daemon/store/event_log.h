// Where a router's events go: into memory for whoever is watching, to the log, and to events.jsonl. That and the
// evidence files are written in order by a thread of their own, or a slow disk would look like a dead link. The log
// does not pass through that thread, as it must be able to tell of a disk that hangs.
#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <deque>
#include <mutex>
#include <set>
#include <span>

#include "base/types.h"
#include "operator/files.h"
#include "operator/json.h"
#include "wire/messages.pb.h"

namespace tallymesh {

class EventLog {
 public:
  explicit EventLog(std::filesystem::path file);
  ~EventLog();

  // The log and the file go by the host's clock. What tools are told goes by this time, as it was at each event.
  void follow(MeshTime mesh_time);

  void record(const pb::Event& event);
  // The same, but it is written only with the next call of record() or hand_over(). On a shared core, to wake the
  // writer for each event costs more than the writing.
  void gather(const pb::Event& event);
  void hand_over();

  // That of an accusation waits for 2 s, and so does any on a disk that other routers share. A file that cannot be
  // written is tried again every second.
  void record_evidence(const std::filesystem::path& folder, const std::string& id, const pb::Evidence& evidence,
                       bool shares_disk = false);
  void record_pardon(const std::filesystem::path& folder, const pb::Signed& pardon);  // likewise, and only once
  void send_unsaved_evidence_to(const std::filesystem::path& folder);

  // Waits until all that was recorded is written.
  void flush();

  // The reply to the `events` command.
  Json since(uint64_t cursor) const;

  uint64_t alarms() const { return alarms_; }
  // Whether a write has failed, or is 2 s late.
  bool failing() const;

 private:
  using Steady = std::chrono::steady_clock;
  using Time = Steady::time_point;

  struct Entry {
    pb::Event event;
    double t;  // by the host's clock
    double mesh_t;
  };

  struct EvidenceFile {
    void save() const;

    std::filesystem::path folder;
    std::string id;  // empty for a pardon
    std::string bytes;
    bool is_shared = false;
  };

  Entry remember(const pb::Event& event);
  void in_background(std::function<void()> work, size_t weight = 1);

  // On the writer's thread.
  void open();
  void follow_rotation();
  void write(std::span<const Entry> entries);
  void append(const std::string& lines);
  void raise_alarm(const std::string& detail);
  void run(Time due, const std::function<void()>& work);
  void record_file(EvidenceFile file);
  void save_or_keep(const EvidenceFile& file, Time due);
  void save_what_was_put_off();
  void retry_evidence_later();

  std::filesystem::path path_;
  Descriptor file_;
  bool is_file_outdated_ = false;
  std::string boot_;
  std::vector<Entry> gathered_;
  std::set<std::pair<std::string, std::filesystem::path>> pardons_;  // that were recorded, with their folders
  std::vector<EvidenceFile> unsaved_;
  std::vector<EvidenceFile> put_off_;

  mutable std::mutex mutex_;  // for these three
  double ahead_of_host_ = 0;
  std::deque<Entry> recent_;
  uint64_t recorded_ = 0;

  std::atomic<uint64_t> alarms_ = 0;
  std::atomic<bool> failing_ = false;
  std::atomic<bool> has_unsaved_ = false;
  std::atomic<size_t> backlog_ = 0;
  std::atomic<Time> busy_since_ = Time::max();
  asio::thread_pool writer_{1};
  asio::steady_timer retry_{writer_};
  asio::steady_timer delay_{writer_};
};

pb::Event alarm(const std::string& detail);

}  // namespace tallymesh
