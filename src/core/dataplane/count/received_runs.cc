#include "dataplane/count/received_runs.h"

#include "base/prefetch.h"
#include "boundary/long_routes.h"
#include "boundary/map.h"

namespace tallymesh::count {
namespace {

constexpr size_t kSpareRuns = 15 * limits::kRunsPerIngress;  // a correct ingress comes nowhere near

// How far two clocks can be slewed apart in that time.
constexpr Duration drift_in(Duration time) { return std::chrono::abs(time) / (1s / (2 * limits::kSlewPerPeriod)); }
static_assert(drift_in(1s) == 2 * limits::kSlewPerPeriod);
static_assert(drift_in(Instant(0s) - Instant::never()) > 0s, "an ingress may not have been measured yet");

}  // namespace

void Absent::add(uint32_t from, uint32_t to) {
  const uint32_t oldest = to - std::min(to, limits::kMostOvertaken);
  from = std::max(from, oldest);
  forget_below(oldest);
  if (words_.empty()) first_ = from - from % 64;
  words_.resize((to - first_ + 63) / 64);
  while (from < to) {
    const uint32_t bits = std::min(to - from, 64 - from % 64);
    words_[(from - first_) / 64] |= UINT64_MAX >> (64 - bits) << from % 64;
    from += bits;
  }
}

bool Absent::remove(uint32_t number) {
  if (number < first_ || (number - first_) / 64 >= words_.size()) return false;
  uint64_t& word = words_[(number - first_) / 64];
  return std::exchange(word, word & ~(uint64_t{1} << number % 64)) >> number % 64 & 1;
}

void Absent::age() { forget_below(std::exchange(aged_, first_ + 64 * words_.size() - (words_.empty() ? 0 : 1))); }

void Absent::forget_below(uint32_t number) {
  for (; !words_.empty() && first_ + 64 <= number; first_ += 64) words_.pop_front();
}

inline ReceivedRuns::Run* ReceivedRuns::find(const wire::RouteHeader& header, RunHint hint) {
  if (hint < runs_.size() && runs_[hint].id == header.run && runs_[hint].route.front() == header.route.ingress())
    return &runs_[hint];
  const auto found = index_.find(Key{header.route.ingress(), header.run});
  return found == index_.end() ? nullptr : &runs_[found->second];
}

uint32_t ReceivedRuns::next_of(RouterId ingress, wire::RunId run) const {
  const auto found = index_.find(Key{ingress, run});
  return found == index_.end() ? 0 : runs_[found->second].next;
}

ReceivedRuns::Ingress& ReceivedRuns::ingress_of(const wire::RouteHeader& header) {
  return ingresses_.try_emplace(header.route.ingress(), Ingress{.first_heard = context_.clock.now()}).first->second;
}

void ReceivedRuns::clear() {
  runs_.clear();
  index_.clear();
  ingresses_.clear();
}

bool ReceivedRuns::can_remember(const wire::RouteHeader& header, RunHint& hint) {
  const Run* run = find(header, hint);
  hint = run ? run - runs_.data() : runs_.size();
  return run || ingress_of(header).spare_runs < kSpareRuns;
}

bool ReceivedRuns::find_room(Run& run) {
  Ingress& ingress = ingresses_[run.route.front()];
  if (ingress.runs == limits::kRunsPerIngress) return false;
  ++ingress.runs;
  --ingress.spare_runs;
  run.is_spare = false;
  return true;
}

ReceivedRuns::Run& ReceivedRuns::open(const wire::RouteHeader& header) {
  ++ingress_of(header).spare_runs;
  index_[Key{header.route.ingress(), header.run}] = runs_.size();
  const auto unknown = wire::header_time(context_.clock.packet_time() - context_.trace_age());
  const Route route = header.route.copy();
  const Duration extra = routing::extra_time(context_.table.map, route);
  return runs_.emplace_back(Run{.last_header = unknown,
                                .least_age = first_measure(route, extra),
                                .extra = extra,
                                .reports = {1 / seconds(context_.interval), limits::kEarlyReports},
                                .id = header.run,
                                .route = route,
                                .is_spare = true});
}

bool ReceivedRuns::on_packet(const wire::Packet& packet, Duration age, bool is_marked, RunHint hint) {
  const wire::RouteHeader& header = packet.header;
  Run* found = find(header, hint);
  Run& run = found ? *found : open(header);
  run.last_heard = context_.clock.now();
  if (run.is_spare && !find_room(run)) {
    if (header.sequence < run.next) return false;
    run.reported = run.next = header.sequence + 1;
    run.last_header = header.time;
    return true;
  }
  run.anomalies.marked += is_marked;
  run.reports.spend(-1.0 / limits::kPacketsPerEarlyReport);
  if (header.sequence < run.next) {
    const bool is_new = on_overtaken(run, header.sequence);
    report_early(run);
    return is_new;
  }
  if (run.next == run.reported) run.first_header = header.time;
  if (header.sequence > run.next) on_gap(run, header.sequence);
  run.next = header.sequence + 1;
  weigh_delay(run, age, wire::between(std::exchange(run.last_header, header.time), header.time));
  const Duration interval = wire::report_interval(context_.interval, context_.self.certificate.mesh_size, run.id);
  const bool is_due =
      packet.payload.empty() || run.anomalies.missing.size() == limits::kReportRanges ||
      wire::are_worth_a_report(run.next - run.reported, wire::between(run.first_header, header.time), interval);
  is_due ? report(run) : report_early(run);
  return true;
}

bool ReceivedRuns::on_overtaken(Run& run, uint32_t sequence) {
  if (!run.absent || !run.absent->remove(sequence)) {
    name(run, run.anomalies.doubled, sequence);
    return false;
  }
  run.anomalies.reordered = true;  // it stays among the missing, which tells the ingress whose it was
  return true;
}

void ReceivedRuns::on_gap(Run& run, uint32_t until) {
  if (run.anomalies.missing.empty()) run.anomalies.since = run.last_header;
  run.anomalies.missing.add(run.next, until);
  if (!run.absent) run.absent = std::make_unique<Absent>();
  run.absent->add(run.next, until);
}

// A run may be held up from its first packet. So it starts from the quickest of its ingress's other runs, with room for
// a longer route unless it is to escape a delay. A link that has come up since may mean that a clock was set anew.
Duration ReceivedRuns::first_measure(const Route& route, Duration extra) {
  const Ingress& ingress = ingresses_[route.front()];
  const auto is_new = [&](RouterId a, RouterId b) { return !context_.table.map.was_up_since(a, b, ingress.measured); };
  if (any_hop(route, is_new)) return limits::kLifetime + extra;
  const Instant now = context_.clock.now();
  const bool is_escape = ingress.held_up > now - limits::kRunIdle;
  const Duration room = (is_escape ? 0s : limits::kSlow) + std::max<Duration>(extra - ingress.extra, 0s);
  return ingress.least_age + drift_in(now - ingress.measured) + room;
}

void ReceivedRuns::remember_measure(const Run& run) {
  Ingress& ingress = ingresses_[run.route.front()];
  if (run.last_heard < ingress.measured) return;
  if (run.least_age > ingress.least_age + drift_in(run.last_heard - ingress.measured)) return;
  ingress.least_age = run.least_age;
  ingress.extra = run.extra;
  ingress.measured = run.last_heard;
}

// Against the run's quickest packets, so that the clocks' difference cancels. That measure creeps upward as fast as two
// clocks can be slewed apart. One repair or stall slows a run for a moment, so only what lasts is reported.
void ReceivedRuns::weigh_delay(Run& run, Duration age, Duration since_last) {
  const Duration step = std::clamp<Duration>(since_last, 0s, limits::kSlow);
  run.least_age =
      std::min({run.least_age + drift_in(since_last), age, limits::kLargestSkew - limits::kSlow + run.extra});
  const Duration delay = age - run.least_age;
  if (delay <= limits::kSlow) {
    run.slow_for = std::max<Duration>(run.slow_for - step / limits::kSlowOneIn, 0s);
    return;
  }
  run.slow_by =
      run.slow_for == 0s ? delay : run.slow_by + (delay - run.slow_by) * step.count() / limits::kLifetime.count();
  run.slow_for += step;
  if (run.slow_for < limits::kLifetime) return;
  run.slow_for = 0s;
  run.anomalies.delay = run.slow_by;
  ingresses_[run.route.front()].held_up = context_.clock.now();
}

// All of a run is sealed for one boot. Of a run that has never opened, only its ingress can say for which. It is told
// ours at its first packet, so what it sealed before it heard has nearly always come a lifetime later.
bool ReceivedRuns::on_forged(const wire::RouteHeader& header, bool is_traced) {
  Run* run = find(header);
  if (!run) {
    report_boot(header);
    return context_.clock.now() > ingress_of(header).first_heard + limits::kLongestLifetime;
  }
  // Anyone can name a run, but only a router on its route can deliver by that route.
  if (!is_traced || run->is_spare || run->route != header.route.copy()) return true;
  name(*run, run->anomalies.forged, header.sequence);
  report_early(*run);  // our trace may have the route barred before another packet comes by it
  return true;
}

void ReceivedRuns::report_boot(const wire::RouteHeader& header) {
  const wire::PairKey* key = context_.keys.key_for(header.route.ingress());
  if (!key || !ingress_of(header).boot_reports.due(context_.clock.now())) return;
  wire::Anomalies told{.boot = context_.self.boot};
  told.forged.add(header.sequence);
  send_(wire::Report::write(header.route.copy(), header.run, header.sequence, 0, told, *key));
}

void ReceivedRuns::name(Run& run, Ranges& set, uint32_t sequence) {
  if (sequence >= run.reported && sequence < run.next + limits::kReportPackets && set.size() < limits::kReportRanges) {
    set.add(sequence);
  } else {
    run.anomalies.stray += run.anomalies.stray < UINT32_MAX;
  }
}

// A first anomaly is reported at once. A run that keeps having them must earn its reports, or they would outweigh it.
// But a full queue's gaps must not hold up the first word of an attack: only the ingress can go on to name its author.
void ReceivedRuns::report_early(Run& run) {
  const wire::Anomalies& anomalies = run.anomalies;
  if (anomalies.empty()) return;
  const bool has_surplus = !anomalies.forged.empty() || !anomalies.doubled.empty() || anomalies.stray > 0;
  const bool is_first = has_surplus && !std::exchange(run.has_told_of_surplus, true);
  if (run.reports.take(context_.clock.now()) || is_first) report(run);
}

void ReceivedRuns::report(Run& run) {
  wire::Anomalies told = std::exchange(run.anomalies, {});
  // Only a report that settles packets cannot be played twice.
  if (const auto owed = undelivered_.find(run.route.front()); owed != undelivered_.end() && run.next > run.reported)
    told.undelivered = std::exchange(owed->second, 0);
  const uint32_t first = std::exchange(run.reported, run.next);
  if (const wire::PairKey* key = context_.keys.key_for(run.route.front())) {
    send_(wire::Report::write(run.route, run.id, first, run.next - first, told, *key,
                              context_.self.certificate.sends_short_forms()));
  }
}

void ReceivedRuns::poll() {
  const Instant now = context_.clock.now();
  if (!sweeps_.due(now)) return;
  const bool is_ageing = ageing_.due(now);
  for (size_t index = 0; index < runs_.size(); ++index) {
    Run& run = runs_[index];
    report_early(run);
    remember_measure(run);
    if (is_ageing && run.absent) run.absent->age();
    if (now - run.last_heard > limits::kRunMemory) close(index--);
  }
}

void ReceivedRuns::close(size_t index) {
  const auto key_of = [](const Run& run) { return Key{run.route.front(), run.id}; };
  const Run& run = runs_[index];
  Ingress& ingress = ingresses_[run.route.front()];
  --(run.is_spare ? ingress.spare_runs : ingress.runs);
  index_[key_of(runs_.back())] = index;
  index_.erase(key_of(runs_[index]));
  std::swap(runs_[index], runs_.back());
  runs_.pop_back();
}

}  // namespace tallymesh::count
