// The ingress's half of each tally. Every packet that it stamps is settled exactly once: as arrived, as noted, or as
// unexplained.
#pragma once

#include "base/hash_map.h"
#include "tally/context.h"
#include "tally/observer.h"
#include "wire/report.h"

namespace tallymesh::tally {

// Whose packet it is.
struct Sender {
  CustomerId customer{};
  BucketId bucket = kNoBucket;
  bool is_copy = false;  // or a marker: an empty packet that makes the egress report
  bool ecn_capable = false;
  wire::Class traffic_class = wire::Class::kOrdinary;
  uint32_t flow = 0;
};

struct Damage {
  enum class Kind : uint8_t { kDropped, kAltered, kInvented, kDuplicated };
  Kind kind;
  Sender sender;
  wire::RunId run;
  uint32_t sequence;
  wire::StampTime time;
  uint32_t count = 1;  // 0 for a packet that is only overdue
};

class IngressTallies {
 public:
  class Listener {
   public:
    virtual void on_damage(const Route& route, const Damage& damage) = 0;
    // Not even a marker drew a report, although all the route's links stayed up.
    virtual void on_silence(const Route& route) = 0;
    // The link from route[hop] has failed under our customers' packets.
    virtual void on_link_failure(const Route& route, size_t hop) = 0;

   protected:
    ~Listener() = default;
  };
  struct Totals {
    uint64_t sent = 0;
    uint64_t arrived = 0;
    uint64_t noted = 0;
    uint64_t unexplained = 0;
    bool copies = false;
  };

  IngressTallies(Context& context, Observer& observer, Listener& listener);

  // Appends the stamp for the next packet on this route.
  void stamp(Buffer& frame, const Route& route, Sender sender);
  void on_report(const wire::Report& report);
  // Returns the runs that need a marker: each one's route, and its class.
  std::vector<std::pair<Route, wire::Class>> poll();

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Run& run : runs_) visit(run.route, run.totals);
  }

 private:
  struct Sent {
    wire::StampTime time;
    uint32_t flow;
    CustomerId customer;
    BucketId bucket;
    bool is_copy : 1;
    bool ecn_capable : 1;
    bool settled : 1;
  };
  struct Marker {
    uint32_t sequence;
    Instant sent;
  };
  struct Run {
    Instant check_at = Instant::max();
    Instant last_sent{};
    Duration patience{};     // more, while full queues are making its packets late
    bool was_sound = false;  // by its last report
    bool may_queue = true;   // by its last report, if it has had one
    wire::RunId id{};
    uint32_t first = 0;  // the number of pending[0]
    std::vector<Sent> pending;
    Totals totals;
    Route route;
    std::optional<Marker> marker;

    uint32_t next() const { return first + pending.size(); }
    size_t index() const { return static_cast<size_t>(wire::class_of(id)); }
  };

  Run& run_for(const Route& route, wire::Class traffic_class);
  Run* find(const Route& route, wire::RunId id);
  void discard_unvouched(const Run& run, std::span<wire::Note> notes) const;
  void settle_missing(Run& run, uint32_t sequence, const wire::Report* report, std::span<const wire::Note> notes);
  void settle(Run& run, Sent& sent, std::optional<Outcome::Fate> fate, uint8_t dropped_at = 0);
  void report_surplus(const Run& run, const wire::Report& report);
  void damage(const Run& run, uint32_t sequence, Damage::Kind kind, uint32_t count = 1);
  void finish_settling(Run& run);
  void notice_breaks();
  bool needs_marker(Run& run);
  void trace_overdue(const Run& run);
  void give_up(Run& run, uint32_t through);
  Instant sent_at(const Sent& sent) const;
  // The first link that has been down since then.
  std::optional<size_t> broken_hop(const Route& route, Instant since) const;
  void close(size_t index);

  Context& context_;
  Observer& observer_;
  Listener& listener_;
  std::vector<Run> runs_;
  // By class. Classes overtake each other in queues, which within one run would look like gaps.
  std::array<HashMap<Route, size_t>, 3> indexes_;
  uint32_t next_run_;
  uint64_t seen_revision_ = 0;  // of the topology
  Instant seen_at_{};
  std::vector<Outcome> outcomes_;
};

}  // namespace tallymesh::tally
