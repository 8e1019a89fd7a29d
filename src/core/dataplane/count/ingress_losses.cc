// The part of SentRuns that counts each customer's losses for the operator, and that tells what to repeat.
#include "boundary/long_routes.h"
#include "dataplane/count/sent_runs.h"

namespace tallymesh::count {

Duration SentRuns::flight_time(const Route& route) const {
  const auto found = index_.find(key_of(route, wire::Class::kOrdinary, /*is_rescued=*/false));
  const Run* run = found == index_.end() ? nullptr : &runs_[found->second];
  Duration flight = run ? run->queueing / 2 : 0s;
  if (run && run->round_trip) return flight + *run->round_trip / 2;
  for (size_t at = 1; at < route.size(); ++at)
    flight += routing::wire_time(context_.table.map, route[at - 1], route[at]) + limits::kQueueTarget;
  return flight;
}

bool SentRuns::is_settled(const Route& route, wire::RunId id, uint32_t sequence) const {
  const auto found = index_.find(key_of(route, id));
  return found != index_.end() && runs_[found->second].id == id && sequence < runs_[found->second].first;
}

void SentRuns::on_repeated(wire::RunId run, uint32_t first, uint32_t last) {
  constexpr size_t kMostRanges = 16;
  Ranges& repeated = repeated_[run];
  repeated.add(first, uint64_t{last} + 1);
  repeated.close_narrowest_gaps(kMostRanges);
}

// Such a packet may have arrived by the other way, so neither book may call it lost.
bool SentRuns::is_repeated(const Run& run, uint32_t sequence) const {
  const auto repeated = repeated_.find(run.id);
  return repeated != repeated_.end() && repeated->second.contains(sequence);
}

void SentRuns::count_loss(Run& run, uint32_t sequence, pb::Loss::Cause cause, std::optional<size_t> hop,
                          bool is_reported) {
  const Sent& sent = run[sequence];
  if (sent.is_copy || sent.holds_resends) return;
  const std::span<const RouterId> route = run.route;
  losses_.add(sent.customer, cause, hop ? route.subspan(*hop, 2) : route, is_reported && !is_repeated(run, sequence));
}

void SentRuns::count_loss_with_route(Run& run, uint32_t sequence, bool is_reported) {
  const auto hop = broken_hop(run.route, run[sequence]);
  count_loss(run, sequence, hop ? pb::Loss::LINK_FAILURE : pb::Loss::UNEXPLAINED, hop, is_reported);
}

// A thin run is owed no report, so its end means nothing unless something has befallen its route or its egress.
void SentRuns::count_abandoned(Run& run) {
  if (run.pending.empty()) return;
  if (run.egress_boot == boot_of(run.route.back()) && !was_broken(run.route, run.pending.front()) &&
      !context_.table.verdicts.worst_in(run.route))
    return;
  for (uint32_t sequence = run.first; sequence < run.next(); ++sequence) {
    if (!run[sequence].settled) count_loss_with_route(run, sequence, /*is_reported=*/false);
  }
}

}  // namespace tallymesh::count
