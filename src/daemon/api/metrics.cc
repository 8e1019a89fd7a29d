#include "daemon/api/metrics.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <set>

#include "base/codec.h"
#include "crypto/keys.h"
#include "operator/circuits.h"
#include "wire/datagram.h"

namespace tallymesh {
namespace {

using Families = std::vector<prometheus::MetricFamily>;

// Adds one family. As by convention, it is a counter if its name ends in _total.
class Family {
 public:
  Family(Families& all, const std::string& name, const std::string& help)
      : family_(all.emplace_back(prometheus::MetricFamily{
            name, help, name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge})) {}

  template <typename Number>
  Family& add(Number value, std::vector<prometheus::ClientMetric::Label> labels = {}) {
    auto& metric = family_.metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
    return *this;
  }

  template <typename Map>
  void add_reasons(const Map& counts) {
    for (const auto& [reason, count] : counts) add(count, {{"reason", reason}});
  }

 private:
  prometheus::MetricFamily& family_;
};

void add_state(Families& all, const pb::Status& status) {
  Family(all, "tallymesh_router_info", "The router's name and tallyd's version.")
      .add(1, {{"router", status.name()}, {"version", TALLYMESH_VERSION}});
  Family state(all, "tallymesh_router_state", "1 for the state that the router is in.");
  for (const char* name : {"catching_up", "running", "failed"}) state.add(status.state() == name, {{"state", name}});
  Family(all, "tallymesh_awaited_routers", "Routers that may know what this one cannot prove, up to 64.")
      .add(status.waits_for_size());
  Family(all, "tallymesh_needs_resume",
         "1 while it waits for `tally resume`, for want of a history or of a sure clock.")
      .add(status.needs_resume_for_history(), {{"reason", "history"}})
      .add(status.needs_resume_for_clock(), {{"reason", "clock"}});
  Family(all, "tallymesh_drained", "1 if the operator has drained this router.").add(status.drained());
  Family(all, "tallymesh_avoided", "Routers and links that the operator has ordered all to avoid.")
      .add(std::ranges::count(status.orders(), "avoid", &pb::StandingOrder::kind));
  Family(all, "tallymesh_observe_only", "1 if verdicts move no traffic here.").add(status.observe_only());
  Family(all, "tallymesh_reachable_routers", "Routers in reach, this one included.").add(status.reachable_routers());
  Family(all, "tallymesh_mesh_links_up", "Links that are up, in as much of the mesh as is in reach.")
      .add(status.links_up());
  Family lapsed(all, "tallymesh_lapsed",
                "1 for each router whose conviction has fallen here, and no pardon has named; else 0.");
  for (const auto& lapse : status.lapsed()) lapsed.add(1, {{"suspect", lapse.routers(0)}});
  if (status.lapsed().empty()) lapsed.add(0);  // so that the alert's metric is always there
  Family(all, "tallymesh_ledger_records", "Records in the ledger.").add(status.ledger_records());
  Family(all, "tallymesh_as_of_timestamp_seconds",
         "The mesh time of which all these metrics speak. It lags if the router's clock has stood still.")
      .add(status.mesh_time());
  Family(all, "tallymesh_sealed_epoch", "The last epoch sealed, in Unix seconds.").add(status.sealed_epoch());
  Family(all, "tallymesh_time_contradicted", "1 while the host's clock is synchronised, and over 2 s from mesh time.")
      .add(status.ahead_of_host_s() != 0);
}

constexpr const char* kExclusionsHelp = "The size of the excluded set.";
constexpr const char* kConvictedHelp = "1 for each router that is named as malicious.";

// Every router has each of these, so a storm must not make thousands. All leave out the same ones.
void add_excluded(Families& all, const google::protobuf::RepeatedPtrField<pb::Exclusion>& exclusions) {
  constexpr size_t kMostOfEachVerdict = 64;
  Family family(all, "tallymesh_excluded",
                "1 for each link, segment or router with a verdict, up to 64 of each; else 0.");
  std::map<std::string, size_t> listed;
  std::string unlisted_accusations;
  for (const auto& one : exclusions) {
    if (one.verdict() == "congested") continue;
    if (++listed[one.verdict()] <= kMostOfEachVerdict) {
      family.add(1, {{"verdict", one.verdict()}, {"link", one.id().substr(one.verdict().size() + 1)}});
    } else if (one.verdict() == "accused") {
      unlisted_accusations += one.id() + "\n";
    }
  }
  if (listed.empty()) family.add(0);  // so that the alerts' metric is always there
  Family(all, "tallymesh_unlisted_accusations_digest", "A digest of the accusations beyond those 64; else 0.")
      .add(unlisted_accusations.empty() ? 0
                                        : load<uint32_t>(crypto::sha256(as_bytes(unlisted_accusations)).data()) | 1);
}

// Never a zero, as there may be more.
void add_new_blame(Families& all, const pb::Status& status) {
  std::vector<std::string> convicts;
  std::map<std::string, size_t> counts;
  for (const pb::Exclusion& exclusion : status.new_blame()) {
    ++counts[exclusion.verdict()];
    if (exclusion.verdict() == "convicted") convicts.push_back(exclusion.routers(0));
  }
  if (counts.empty()) return;
  Family sizes(all, "tallymesh_exclusions", kExclusionsHelp);
  for (const auto& [verdict, count] : counts) sizes.add(count, {{"verdict", verdict}});
  add_excluded(all, status.new_blame());
  Family culprits(all, "tallymesh_convicted", kConvictedHelp);
  for (const std::string& name : convicts) culprits.add(1, {{"culprit", name}});
}

// A series cannot say that it may be out of date, so a router that is behind leaves these out.
void add_verdicts(Families& all, const pb::Status& status) {
  if (status.state() != "running") return add_new_blame(all, status);
  Family counts(all, "tallymesh_exclusions", kExclusionsHelp);
  for (const std::string verdict : {"unstable", "lossy", "accused", "convicted"}) {
    counts.add(std::ranges::count(status.exclusions(), verdict, &pb::Exclusion::verdict), {{"verdict", verdict}});
  }
  add_excluded(all, status.exclusions());
  const auto is_segment = [](const pb::Exclusion& exclusion) { return exclusion.routers_size() > 2; };
  Family(all, "tallymesh_excluded_segments", "How many of those are segments of three routers or more.")
      .add(std::ranges::count_if(status.exclusions(), is_segment));
  Family(all, "tallymesh_too_many_faulty", "1 if the accusations need more than max_compromised faulty routers.")
      .add(status.too_many_faulty());
  Family culprits(all, "tallymesh_convicted", kConvictedHelp);
  for (const auto& exclusion : status.exclusions()) {
    if (exclusion.verdict() == "convicted") culprits.add(1, {{"culprit", exclusion.routers(0)}});
  }
  Family congested(all, "tallymesh_congested", "1 for each router that says it is congested. That excludes nothing.");
  for (const auto& exclusion : status.exclusions()) {
    if (exclusion.verdict() == "congested") congested.add(1, {{"router", exclusion.routers(0)}});
  }
  Family(all, "tallymesh_protections", "Customers and flows that this ingress protects, up to 256.")
      .add(status.protections_size());
}

void add_traffic(Families& all, const pb::Counters& counters) {
  Family(all, "tallymesh_packets_offered_total", "Packets from customers.").add(counters.packets_offered());
  Family(all, "tallymesh_packets_received_total", "Packets from neighbours.").add(counters.packets_received());
  Family(all, "tallymesh_packets_forwarded_total", "Packets sent onto links.").add(counters.packets_forwarded());
  Family(all, "tallymesh_packets_delivered_total", "Packets to customers.").add(counters.packets_delivered());
  Family(all, "tallymesh_packets_dropped_total", "Packets that the router dropped.").add_reasons(counters.drops());
  Family(all, "tallymesh_rejects_total", "Bad datagrams and messages from peers.").add_reasons(counters.rejects());
  Family(all, "tallymesh_sent_bytes_total", "UDP payload sent.")
      .add(counters.data_bytes(), {{"kind", "data"}})
      .add(counters.header_bytes(), {{"kind", "header"}})
      .add(counters.control_bytes(), {{"kind", "control"}})
      .add(counters.repair_bytes(), {{"kind", "repair"}});
}

void add_work(Families& all, const pb::Counters& counters) {
  Family(all, "tallymesh_traces_total", "Traces begun here.").add(counters.traces());
  Family(all, "tallymesh_segments", "Segments that end here and are being counted.").add(counters.segments());
  Family(all, "tallymesh_summaries_total", "Segment summaries signed here.").add(counters.summaries());
  Family(all, "tallymesh_strikes_total", "Summaries that showed loss or never came.").add(counters.strikes());
  Family(all, "tallymesh_copies_total", "Copies made for cross-examination.").add(counters.copies_made());
  Family(all, "tallymesh_link_silences_total", "Times that a link's receipts were overdue.").add(counters.silences());
  Family(all, "tallymesh_fast_reroutes_total", "Backup routes taken round a silent link.").add(counters.reroutes());
  Family(all, "tallymesh_moves_total", "Times that the steering loop moved traffic.").add(counters.moves());
  Family(all, "tallymesh_path_searches_total", "Shortest-path searches.").add(counters.path_searches());
  Family(all, "tallymesh_epochs_sealed_total", "Epochs sealed.").add(counters.epochs_sealed());
  Family(all, "tallymesh_epochs_skipped_total", "Epochs skipped.").add(counters.epochs_skipped());
}

void add_features(Families& all, const pb::Status& status) {
  Family(all, "tallymesh_protocol_version", "The version of the protocol that this router speaks.").add(wire::kVersion);
  Family own(all, "tallymesh_feature_info", "1 for each feature that this router has beyond that.");
  for (const auto& one : status.features()) {
    if (one.is_own()) own.add(1, {{"feature", std::to_string(one.number())}, {"name", one.name()}});
  }
  Family lacking(all, "tallymesh_feature_lacking_routers", "Routers that lack a feature which some router has.");
  for (const auto& one : status.features()) lacking.add(one.lacking(), {{"feature", std::to_string(one.number())}});
}

void add_circuits(Families& all, const pb::Status& status) {
  using Circuit = pb::CircuitState;
  const auto add = [&](const std::string& name, const std::string& help, auto value) {
    Family family(all, "tallymesh_circuit_" + name, help);
    for (const pb::Neighbor& link : status.neighbors()) {
      for (const Circuit& one : link.circuits())
        family.add(std::invoke(value, one), {{"neighbor", link.name()}, {"circuit", std::to_string(one.circuit())}});
    }
  };
  Family up(all, "tallymesh_circuit_up", "1 if the circuit is in use. A plain link is circuit 1.");
  for (const pb::Neighbor& link : status.neighbors()) {
    for (int index = 0; index < std::max(link.circuits_size(), 1); ++index) {
      const std::string& state = link.circuits().empty() ? link.state() : link.circuits(index).state();
      up.add(state == "up", {{"neighbor", link.name()}, {"circuit", std::to_string(index + 1)}});
    }
  }
  add("failures_total", "Times that the circuit went down while its link stayed up.", &Circuit::failures);
  add("sent_bytes_total", "Bytes sent on the circuit, as on the wire.", &Circuit::bytes_sent);
}

// A figure that is not measured has no series.
void add_link_figures(Families& all, const pb::Status& status) {
  using Link = pb::Neighbor;
  const auto add = [&](const std::string& name, const std::string& help, auto has, auto value, double unit) {
    Family family(all, "tallymesh_link_" + name, help);
    for (const Link& link : status.neighbors()) {
      if (std::invoke(has, link)) family.add(unit * std::invoke(value, link), {{"neighbor", link.name()}});
    }
  };
  add("delay_seconds", "Half of the round trip, idle or not.", &Link::has_delay_ms, &Link::delay_ms, 1e-3);
  add("jitter_seconds", "Of what comes from the neighbour.", &Link::has_jitter_ms, &Link::jitter_ms, 1e-3);
  add("loss_ratio", "Of the neighbour's datagrams, over about a minute.", &Link::has_loss, &Link::loss, 1);
}

void add_links(Families& all, const pb::Status& status) {
  using Link = pb::Neighbor;
  const auto add = [&](const std::string& name, const std::string& help, auto value) {
    Family family(all, "tallymesh_link_" + name, help);
    for (const Link& link : status.neighbors()) family.add(std::invoke(value, link), {{"neighbor", link.name()}});
  };
  add("up", "1 if the link is up.", [](const Link& link) { return link.state() == "up"; });
  add("drained", "1 if either end has drained the link.", &Link::drained);
  add("full", "1 if the link's queue overflowed lately.", &Link::full);
  add("load_ratio", "What the link is offered now, over its capacity; 0 if that is unknown.", &Link::load);
  add("rtt_seconds", "The link's round trip.", [](const Link& link) { return link.rtt_ms() / 1000; });
  add("failures_total", "Times that the link went down.", &Link::failures);
  add("data_bytes_total", "Customers' bytes sent on the link.", &Link::data_bytes);
  add("repairs_total", "Datagrams sent again on the link.", &Link::datagrams_repaired);
  add("queue_drops_total", "Packets dropped from the link's full queue.", &Link::queue_drops);
  add("datagrams_arrived_total", "Datagrams that came from the neighbour.", &Link::datagrams_arrived);
  add("datagrams_lost_total", "Those that did not, whether or not they were repaired.", &Link::datagrams_lost);
  add_link_figures(all, status);
  add_circuits(all, status);
}

void add_customers(Families& all, const CustomerTotals& totals) {
  const auto customers = totals.customers.in_order();
  Family sent(all, "tallymesh_customer_sent_packets_total", "Packets that the customer has sent into this ingress.");
  for (const auto& [name, one] : customers) sent.add(one.sent, {{"customer", name}});
  Family lost(all, "tallymesh_customer_lost_packets_total",
              "Those that did not reach their egress, or that it dropped.");
  for (const auto& [name, one] : customers) {
    for (size_t cause = 0; cause < one.lost.size(); ++cause)
      lost.add(one.lost[cause], {{"customer", name}, {"cause", absl::AsciiStrToLower(pb::Loss::Cause_Name(cause))}});
  }
  Family unreported(all, "tallymesh_customer_unreported_packets_total", "Those whose fate a failure has hidden.");
  for (const auto& [name, one] : customers) unreported.add(one.unreported, {{"customer", name}});
}

void add_egresses(Families& all, const CustomerTotals& totals) {
  prometheus::MetricFamily family{"tallymesh_egress_round_trip_seconds",
                                  "From a packet's leaving here until the egress's report on it has come.",
                                  prometheus::MetricType::Summary};
  for (const auto& [name, one] : totals.egresses.in_order()) {
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = {{"egress", name}};
    metric.summary.sample_count = one.count;
    metric.summary.sample_sum = one.sum_s;
  }
  all.push_back(std::move(family));
}

void add_process(Families& all, const ProcessStatus& process) {
  Family(all, "tallymesh_kernel_drops_total", "Losses outside the router.").add_reasons(process.kernel_drops);
  Family(all, "tallymesh_threads", "Threads that carry packets at present.").add(process.threads);
  Family(all, "tallymesh_input_limit_bytes_per_second",
         "What each neighbour is asked to keep to while the processor is full, or 0.")
      .add(process.input_limit_bps / 8);
  Family(all, "tallymesh_kernel_routes", "Prefixes copied from the kernel's table.").add(process.kernel_routes);
  Family(all, "tallymesh_route_resyncs_total", "Times that the whole table was read.").add(process.route_resyncs);
  Family(all, "tallymesh_alarms_total", "Alarms raised; the log says what each was.").add(process.alarms);
  Family(all, "tallymesh_disk_failing", "1 while writes to disk fail.").add(process.disk_failing);
  Family(all, "tallymesh_config_last_reload_successful", "0 if it was refused.").add(!process.reload_failed);
  Family(all, "process_cpu_seconds_total", "User and system CPU time.").add(process.cpu_s);
  Family(all, "process_resident_memory_bytes", "Resident memory.").add(process.rss_bytes);
}

void add_underlay(Families& all, const Snapshot& snapshot) {
  Family family(all, "tallymesh_underlay_fault", "1 if any circuit to the neighbour has that kind of fault.");
  for (const auto& link : snapshot.router.neighbors()) {
    std::set<std::string> circuits{link.name()};
    for (int circuit = 1; circuit < link.circuits_size(); ++circuit)
      circuits.insert(circuit_name(link.name(), circuit));
    for (const std::string kind : {"mtu", "rate", "loss", "loop", "offload", "unguarded"}) {
      const auto is_it = [&](const UnderlayFault& fault) {
        return circuits.contains(fault.neighbor) && fault.kind == kind;
      };
      family.add(std::ranges::any_of(snapshot.process.underlay, is_it), {{"neighbor", link.name()}, {"kind", kind}});
    }
  }
}

void add_probes(Families& all, const std::vector<ProbedCircuit>& circuits) {
  const auto add = [&](const std::string& name, const std::string& help, auto value) {
    Family family(all, name, help);
    for (const ProbedCircuit& one : circuits) family.add(std::invoke(value, one), {{"neighbor", one.neighbor}});
    if (circuits.empty()) family.add(0);  // so that the alerts' metrics are always there
  };
  add("tallymesh_probes_sent_total", "Link probes, in rounds that both ends have signed.", &ProbedCircuit::sent);
  add("tallymesh_probes_lost_total", "Those that the neighbour has missed.", &ProbedCircuit::lost);
  add("tallymesh_probe_rounds_void_total", "Rounds for which it gave no counts.", &ProbedCircuit::void_rounds);
  Family losing(all, "tallymesh_probes_losing",
                "1 while probes to the neighbour keep being lost, at these hops; else 0.");
  for (const ProbedCircuit& one : circuits) {
    if (one.losing_at) losing.add(1, {{"neighbor", one.neighbor}, {"hops", *one.losing_at}});
  }
  if (std::ranges::none_of(circuits, [](const auto& one) { return one.losing_at.has_value(); })) losing.add(0);
}

Families families_of(const std::optional<Snapshot>& snapshot) {
  Families all;
  Family(all, "tallymesh_responsive", "0 if the router's loop did not answer this scrape.").add(snapshot.has_value());
  if (!snapshot) return all;
  add_state(all, snapshot->router);
  add_verdicts(all, snapshot->router);
  add_traffic(all, snapshot->router.counters());
  add_work(all, snapshot->router.counters());
  add_features(all, snapshot->router);
  add_links(all, snapshot->router);
  add_customers(all, snapshot->customers);
  add_egresses(all, snapshot->customers);
  add_process(all, snapshot->process);
  add_underlay(all, *snapshot);
  add_probes(all, snapshot->process.probes);
  return all;
}

}  // namespace

std::string metrics_text(const std::optional<Snapshot>& snapshot) {
  return prometheus::TextSerializer().Serialize(families_of(snapshot));
}

}  // namespace tallymesh
