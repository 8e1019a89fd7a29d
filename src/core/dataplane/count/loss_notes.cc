#include "dataplane/count/loss_notes.h"

namespace tallymesh::count {
namespace {

// Of dropped packets. A queue drops every other packet first, so most ranges hold only one or two.
constexpr size_t kNotedRanges = 1 << 18;
constexpr size_t kNotedRangesOfARun = 1 << 12;

}  // namespace

// Without room a drop gets no note. That costs a trace, in which the packet log still accounts for it.
void LossNotes::on_overflow(const wire::RouteHeader& header) {
  if (ranges_ >= kNotedRanges) return;
  Dropped& dropped = dropped_[Key{header.route.copy(), header.run}];
  if (dropped.sequences.size() >= kNotedRangesOfARun) return;
  dropped.sequences.add(header.sequence);
  dropped.last = context_.clock.now();
  ++ranges_;
}

Buffer LossNotes::annotate(const wire::Report& report, Bytes frame, size_t position) {
  const wire::OfferedLoad load =
      position + 1 < report.route.size() ? load_toward(report.route[position + 1]) : wire::OfferedLoad();
  if (load.most() == 0 && !report.has_missing()) return {};
  const Clock& clock = context_.clock;
  const link::Link* upstream =
      position > 0 && report.has_missing() ? context_.links.find(report.route[position - 1]) : nullptr;
  const Instant since = clock.instant_of_packet_time(wire::nearest(report.anomalies.since, clock.packet_time()));
  const Duration carried = upstream ? upstream->time_full(since - 2 * limits::kQueueTime, clock.now()) : 0s;
  const wire::Note note{static_cast<uint8_t>(position), carried, take_dropped(report), load};
  // The next router's word is needed only beside our own note.
  const size_t needless = note.dropped.empty() ? report.trailing_vouch(position + 1) : 0;
  const bool has_note = carried > 0s || !note.dropped.empty() || load.most() > 0;
  const wire::PairKey* key = has_note ? context_.keys.key_for(report.route.ingress()) : nullptr;
  if (!key && needless == 0) return {};
  constexpr size_t kUsualNote = 32;
  Buffer annotated;
  annotated.reserve(frame.size() + kUsualNote);
  append(annotated, frame.first(frame.size() - needless));
  if (key) report.add_note(annotated, note, *key);
  return annotated;
}

Ranges LossNotes::take_dropped(const wire::Report& report) {
  const auto found = dropped_.find(Key{report.route.copy(), report.run});
  if (found == dropped_.end()) return {};
  Ranges& sequences = found->second.sequences;
  // Reports may overtake each other, so drops before this one's are left for a while.
  sequences.remove_below(report.first - std::min(report.first, 4 * limits::kReportPackets));
  return sequences.within(report.first, uint64_t{report.first} + report.count, limits::kReportPackets);
}

wire::OfferedLoad LossNotes::load_toward(RouterId neighbor) {
  const link::Link* link = context_.links.find(neighbor);
  if (!link) return {};
  const wire::OfferedLoad load{link->load(), usual_loads_[neighbor]};
  return load.most() > limits::kNotedLoad ? load : wire::OfferedLoad();
}

void LossNotes::average_loads() {
  const Duration elapsed = context_.clock.now() - std::exchange(averaged_, context_.clock.now());
  for (const auto& link : context_.links.all()) {
    double& usual = usual_loads_[link->neighbor()];
    usual += (link->load() - usual) * seconds(elapsed) / seconds(elapsed + limits::kLastingTime);
  }
}

void LossNotes::poll() {
  if (averages_.due(context_.clock.now())) average_loads();
  if (!sweeps_.due(context_.clock.now())) return;
  dropped_.erase_if([&](const auto& run) { return context_.clock.now() - run.second.last > context_.trace_age(); });
  ranges_ = 0;
  for (const auto& [key, dropped] : dropped_.in_order()) ranges_ += dropped.sequences.size();
}

}  // namespace tallymesh::count
