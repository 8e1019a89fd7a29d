// The egress's half of each tally. Links and queues keep a run in order, so a gap is a loss the moment that it is seen,
// and a packet that fills one has been tampered with.
//
// Nothing here can fill up and call a packet arrived: the list of gaps is sent off when it is long, and a packet of a
// run that finds no room is in no report. Nor is a packet delivered twice: a run is kept until its packets have
// expired, and whatever could bring them back to life begins a new boot, in which they do not open.
#pragma once

#include <deque>
#include <functional>

#include "base/hash_map.h"
#include "dataplane/count/context.h"
#include "dataplane/count/run_hint.h"
#include "wire/report.h"

namespace tallymesh::count {

// Which numbers of a run have not come, for as long as their packets could still be on their way.
class Absent {
 public:
  void add(uint32_t from, uint32_t to);
  // False if the number has come before, or is forgotten.
  bool remove(uint32_t number);
  // Forgets those that were already here at the last call.
  void age();

 private:
  void forget_below(uint32_t number);

  uint32_t first_ = 0;
  uint32_t aged_ = 0;
  std::deque<uint64_t> words_;  // a bit for each number from first_, which is a multiple of 64
};

class ReceivedRuns {
 public:
  using Send = std::function<void(Bytes report)>;
  explicit ReceivedRuns(Context& context) : context_(context) {}

  // Reports leave during any of the calls below.
  void set_sender(Send send) { send_ = std::move(send); }

  // With a new boot.
  void clear();
  // See base/prefetch.h.
  void prefetch_run(RunHint hint) const {
    if (hint < runs_.size()) prefetch_memory(runs_[hint]);
  }
  // False if there is no room to remember that this packet has come.
  bool can_remember(const wire::RouteHeader& header, RunHint& hint);
  // For a packet with a good tag. False if it has come before.
  bool on_packet(const wire::Packet& packet, Duration age, bool is_marked = false, RunHint hint = 0);
  // For a packet that does not open. False if it may be sound, and sealed for an earlier boot of this router.
  // One that cannot be traced back from here is reported only as missing, so that the ingress traces it.
  bool on_forged(const wire::RouteHeader& header, bool is_traced = true);
  // For packets that arrived, and did not reach the host.
  void on_undelivered(RouterId ingress, uint32_t packets) { undelivered_[ingress] += packets; }
  // One past the highest number of the run that has come.
  uint32_t next_of(RouterId ingress, wire::RunId run) const;
  void poll();

 private:
  static constexpr Duration kBootReportSpacing = 50ms;

  struct Run {
    uint32_t reported = 0;  // all numbers below
    uint32_t next = 0;
    wire::HeaderTime first_header{};  // of those not reported
    wire::HeaderTime last_header{};
    Instant last_heard{};
    Duration least_age = limits::kLifetime;
    Duration extra{};  // of a long route
    Duration slow_for{};
    Duration slow_by{};
    TokenBucket reports;  // of anomalies
    wire::Anomalies anomalies;
    wire::RunId id{};
    Route route;
    std::unique_ptr<Absent> absent;  // null until the first gap
    bool is_spare = false;           // it found no room, and only keeps packets from coming twice
    bool has_told_of_surplus = false;
  };
  struct Ingress {
    size_t runs = 0;
    size_t spare_runs = 0;
    Instant first_heard{};  // in this boot
    Ticker boot_reports{kBootReportSpacing};
    Duration least_age = limits::kLifetime;  // of all its runs
    Duration extra{};                        // of that run
    Instant measured{};
    Instant held_up = Instant::never();
  };
  using Key = std::pair<RouterId, wire::RunId>;

  Run* find(const wire::RouteHeader& header, RunHint hint = 0);
  Ingress& ingress_of(const wire::RouteHeader& header);
  void report_boot(const wire::RouteHeader& header);
  Run& open(const wire::RouteHeader& header);
  bool find_room(Run& run);
  static bool on_overtaken(Run& run, uint32_t sequence);
  static void on_gap(Run& run, uint32_t until);
  Duration first_measure(const Route& route, Duration extra);
  void remember_measure(const Run& run);
  void weigh_delay(Run& run, Duration age, Duration since_last);
  static void name(Run& run, Ranges& set, uint32_t sequence);
  void report_early(Run& run);
  void report(Run& run);
  void close(size_t index);

  Context& context_;
  Send send_;
  std::vector<Run> runs_;  // a vector, so that reports leave in the same order in every simulation
  HashMap<Key, size_t> index_;
  HashMap<RouterId, Ingress> ingresses_;
  HashMap<RouterId, uint32_t> undelivered_;  // by the ingress that has yet to be told
  Ticker sweeps_{limits::kReportSlack / 2};
  Ticker ageing_{limits::kOldestPacket};
};

}  // namespace tallymesh::count
