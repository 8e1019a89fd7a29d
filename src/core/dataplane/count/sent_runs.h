// The ingress's half of each tally. A packet is settled once: as arrived, as noted, or as unexplained. Only a report
// from the egress can settle it as arrived.
#pragma once

#include "base/hash_map.h"
#include "base/ring.h"
#include "boundary/outcomes.h"
#include "crypto/short_hash.h"
#include "dataplane/count/context.h"
#include "dataplane/count/loss_counts.h"
#include "dataplane/count/run_hint.h"
#include "wire/report.h"

namespace tallymesh::count {

class SentRuns {
 public:
  using Listener = DamageListener;

  struct Totals {
    uint64_t sent = 0;
    uint64_t arrived = 0;
    uint64_t noted = 0;
    uint64_t unexplained = 0;
    bool copies = false;
  };

  SentRuns(Context& context, Observer& observer, Listener& listener);

  // Appends the route header for the next packet on this route. Returns the boot of the egress that it is to be sealed
  // for.
  BootId stamp(Buffer& frame, const Route& route, const Sender& sender, RunHint& hint);
  BootId stamp(Buffer& frame, const Route& route, const Sender& sender) {
    RunHint none = 0;
    return stamp(frame, route, sender, none);
  }
  // Two steps that fetch ahead for that: see base/prefetch.h.
  void prefetch_run(RunHint hint) const {
    if (hint < runs_.size()) prefetch_memory(&runs_[hint], bytes_between(&runs_[hint], &runs_[hint].unowed_until));
  }
  void prefetch_pending(RunHint hint) const {
    if (hint < runs_.size()) runs_[hint].pending.prefetch();
  }
  // It need only have been skimmed.
  void on_report(wire::Report report);
  // A link of the route is said to be silent, and its packets may leave. False if there is no such run.
  bool on_notice(const Route& route, wire::RunId id);
  // How long a packet may take to the egress: by the route's reports, or else by the slowest that the map allows.
  Duration flight_time(const Route& route) const;
  // Whether a report has covered that packet.
  bool is_settled(const Route& route, wire::RunId id, uint32_t sequence) const;
  // Ends every run, and draws new ids for those to come.
  void renumber();
  // Returns the probes to send.
  std::vector<std::pair<Route, Sender>> poll();

  // These packets of the run have been sent again by another route.
  void on_repeated(wire::RunId run, uint32_t first, uint32_t last);
  LossCounts& losses() { return losses_; }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Run& run : runs_) visit(run.route, run.totals);
  }
  // visit(egress, customer), for the latest packets on each route that no report has settled.
  template <typename Visit>
  void sample_customers(Visit visit) const {
    constexpr size_t kLatest = 256;
    for (const Run& run : runs_) {
      if (run.customer.value_or(kAllCustomers) != kAllCustomers) visit(run.route.back(), *run.customer);
      for (size_t at = run.pending.size() - std::min(run.pending.size(), kLatest); at < run.pending.size(); ++at) {
        const Sent& sent = run.pending[at];
        if (!sent.is_copy && sent.customer != kAllCustomers) visit(run.route.back(), sent.customer);
      }
    }
  }

 private:
  struct Sent {
    wire::HeaderTime time;
    uint32_t flow;
    uint16_t length;
    CustomerId customer;
    BucketId bucket;
    bool is_copy : 1;
    bool ecn_capable : 1;
    bool settled : 1;
    uint8_t rank : wire::kRankBits;
    bool holds_resends : 1;
    bool is_forged : 1 = false;  // and counted as altered, before the egress could say whether it has come too
    bool is_written_off : 1 = false;
  };
  struct Probe {
    uint32_t sequence;
    Instant sent;
  };
  struct Run {
    Instant last_sent{};
    Instant last_real{};  // when it last carried a customer's packet
    BootId egress_boot{};
    wire::RunId id{};
    uint32_t first = 0;  // the number of pending[0]
    Ring<Sent> pending;
    int64_t readings = 0;                // of pending packets, that reports may still cause
    std::optional<CustomerId> customer;  // kAllCustomers once it has had two
    Totals totals;
    Route route;

    // A route header needs nothing of these.
    MeshTime unowed_until{};             // a report, unless the run is busy
    Instant left_until{};                // if packets have left it on a notice
    Duration queueing{};                 // by which full queues may delay the next report
    Duration extra{};                    // and a long route, there and back
    std::optional<Duration> round_trip;  // the quickest, while no link was busy
    std::optional<Probe> probe;

    bool was_in_use_at(Instant now) const { return std::max(last_real, left_until) >= now - limits::kLifetime; }
    uint32_t next() const { return first + pending.size(); }
    Sent& operator[](uint32_t sequence) { return pending[sequence - first]; }
  };
  // An egress's report can outrun its advertisement.
  struct ReportedBoot {
    BootId boot;
    BootId advertised;  // at that time
  };

  enum class Key : uint64_t {};

  // Classes overtake each other in queues, which within one run would be harm.
  Key key_of(const Route& route, wire::Class of, bool is_rescued) const {
    return Key{hash_(wire::RouteView(route).bytes(), is_rescued ? 3 : static_cast<uint32_t>(of))};
  }
  Key key_of(const Route& route, wire::RunId id) const {
    return key_of(route, wire::class_of(id), wire::is_rescued(id));
  }
  Run& run_for(const Route& route, const Sender& sender, RunHint& hint);
  Run* find(const Route& route, wire::RunId id);
  BootId boot_of(RouterId egress) const;
  void end_runs_to_earlier_boots();
  void weigh_surplus(Run& run, const wire::Report& report);
  void weigh_order(const Run& run, const wire::Anomalies& anomalies, std::span<const wire::Note> notes);
  Ranges take_unvouched(const Run& run, std::span<wire::Note> notes) const;
  void settle_missing(Run& run, const Damage& loss);
  bool is_repeated(const Run& run, uint32_t sequence) const;
  void count_loss(Run& run, uint32_t sequence, pb::Loss::Cause cause, std::optional<size_t> hop, bool is_reported);
  void count_loss_with_route(Run& run, uint32_t sequence, bool is_reported);
  void count_abandoned(Run& run);
  void write_off(Run& run, uint32_t sequence, Cause cause, bool is_reported, size_t hop);
  void write_off_with_route(Run& run, uint32_t sequence, bool is_reported);
  void write_off_pending(Run& run);
  void settle_written_off(Run& run, uint32_t sequence, bool is_reported);
  void settle(Run& run, uint32_t sequence, std::optional<Outcome::Fate> fate, uint8_t dropped_at = 0);
  static Damage damage_to(Run& run, uint32_t sequence, Damage::Kind kind);
  void damage(Run& run, uint32_t sequence, Damage::Kind kind, uint32_t count = 1);
  void disorder(const Run& run, std::string_view why, bool is_reordering = false);
  void finish_settling(Run& run);
  void notice_failures();
  bool is_calm(const Run& run) const;
  std::optional<uint32_t> overdue_in(Run& run) const;
  std::pair<Route, Sender> mark(Run& run);
  bool has_waited(const Run& run) const;
  void give_up(Run& run, uint32_t through);
  Duration age_of(const Sent& sent) const;
  // The first link of the route that has been down since the packet was sent.
  std::optional<size_t> broken_hop(const Route& route, const Sent& sent) const;
  bool was_broken(const Route& route, const Sent& sent) const { return broken_hop(route, sent).has_value(); }
  void close(size_t index);

  Context& context_;
  Observer& observer_;
  Listener& listener_;
  std::vector<Run> runs_;
  std::vector<Instant> checks_;  // when each is next looked at. Apart from them, as every poll reads all of these
  HashMap<Key, size_t> index_;
  crypto::ShortHash<wire::kMaxRoute * sizeof(RouterId)> hash_{crypto::derive(context_.secret, "runs")};
  uint32_t next_run_;
  HashMap<RouterId, ReportedBoot> reported_boots_;
  uint64_t seen_boots_ = 0;     // of the topology
  uint64_t seen_revision_ = 0;  // of the topology
  Instant last_failure_{};      // that was noticed
  Ticker thin_probes_{limits::kReportSlack};
  size_t thin_turns_ = 1;  // until the next of those: one on a long route costs the mesh as much as several
  std::vector<Outcome> outcomes_;
  LossCounts losses_;
  HashMap<wire::RunId, Ranges> repeated_;
};

}  // namespace tallymesh::count
