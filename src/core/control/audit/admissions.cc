#include "control/audit/admissions.h"

#include <fmt/core.h>

#include "wire/signed.h"

namespace tallymesh::audit {
namespace {

using Admission = Admissions::Admission;

// The furthest that an end may lie ahead. One that only just meets it here waits, or the next router might refuse it.
constexpr Duration kHorizon = limits::kCongestedTime + limits::kRecordHorizon * 1s;
constexpr Duration kRelayHorizon = kHorizon - 2 * limits::kLargestSkew;

// Between the turns of one id and the next. By the golden ratio, so that any run of ids is spread evenly.
constexpr Duration kStagger = 618ms;

constexpr uint64_t kBpsInMbps = 1'000'000;

Admission::Version version_of(const pb::Admission& says) { return {says.generation(), says.until()}; }

std::shared_ptr<const Admission> make(const pb::Signed& envelope, const pb::Admission& says, const std::string& name) {
  const std::string_view words =
      says.input_limit_mbps() > 0 ? "its processor is full, and its neighbours drop packets at its wish"
      : says.cannot_tell()    ? "it cannot tell whether its queues overflowed, as it has lost its disk or its counts"
      : says.only_summaries() ? "one of its links cannot carry its segments' summaries in time"
                              : "its queues drop more than normal loss";
  return std::make_shared<Admission>(Admission{envelope,
                                               version_of(says),
                                               {verdict::Verdict::kCongested,
                                                {{wire::router_id(says.router()), says.generation(), name}},
                                                says.since(),
                                                fmt::format("{} says: {}", name, words)},
                                               says.cannot_tell(),
                                               says.only_summaries(),
                                               says.input_limit_mbps(),
                                               says.limited_from()});
}

bool holds(const HashMap<RouterId, Admission::Version>& versions, const Admission& admission) {
  const auto held = versions.find(admission.router());
  return held != versions.end() && held->second >= admission.version;
}

}  // namespace

std::string Admission::id() const { return verdict::exclusion_id(name_of(shown.verdict), shown.routers); }

void Admissions::load(const std::map<std::string, std::string>& stored) {
  for (const pb::KeptAdmissions& kept : book_.load(stored)) {
    for (int index = 0; index < std::min(kept.admissions_size(), kept.names_size()); ++index) {
      const auto says = wire::peek<pb::Admission>(kept.admissions(index));
      if (says) known_[wire::router_id(says->router())] = make(kept.admissions(index), *says, kept.names(index));
    }
    for (const uint32_t router : kept.ended()) known_.erase(wire::router_id(router));
    has_overflowed_ = kept.has_overflowed();
  }
  if (has_overflowed_) suppose_overflow();
  undated_ = all_known();
  undated_until_ = context_.clock.now() + limits::kCongestedTime;
  if (const auto own = known_.find(context_.self.id()); own != known_.end() && own->second->is_for_overflow())
    stored_end_ = own->second->end() + context_.clock.shift();
  enforce(all_known());
}

Admissions::Held Admissions::all_known() const {
  const auto all = known_.in_order();
  return {all.begin(), all.end()};
}

bool Admissions::knows_of_overflow() const {
  return context_.clock.now() < supposed_until_ ||
         static_cast<double>(context_.counts->total_overflow()) > limits::kFewPackets;
}

void Admissions::admit() {
  counted_cause_until_ = context_.clock.now() + limits::kCongestedTime;
  admit_ignorance();
}

void Admissions::admit_ignorance() {
  cause_lasts_until_ = context_.clock.now() + limits::kCongestedTime;
  renew();
}

void Admissions::admit_backlog() {
  backlog_until_ = context_.clock.now() + limits::kCongestedTime;
  admit_ignorance();
}

// A quarter, so that the figure seldom has to be lowered.
void Admissions::admit_slowdowns() {
  const uint64_t slowdown_bps = context_.links.lowest_slowdown_bps();
  if (slowdown_bps == 0) return;
  const uint64_t mbps = slowdown_bps / kBpsInMbps;
  if (context_.clock.now() >= limited_until_ || mbps < input_limit_mbps_)
    input_limit_mbps_ = std::clamp<uint64_t>(mbps / 4, 1, UINT16_MAX);
  limited_until_ = context_.clock.now() + limits::kCongestedTime;
  admit();
}

// Every router must check each version, so a new one is signed only when the last is running out.
void Admissions::renew() {
  const Clock& clock = context_.clock;
  if (clock.now() >= cause_lasts_until_) return;
  pb::Admission says;
  says.set_router(number(context_.self.id()));
  says.set_generation(context_.self.certificate.generation);
  says.set_since(clock.epoch());
  says.set_until(count::interval_of(clock.packet_time_of(cause_lasts_until_)) + 1);
  const bool is_for_overflow = clock.now() < counted_cause_until_;
  says.set_only_summaries(!is_for_overflow && clock.now() < backlog_until_);
  says.set_cannot_tell(!is_for_overflow && !says.only_summaries());
  if (clock.now() < limited_until_) {
    says.set_input_limit_mbps(input_limit_mbps_);
    says.set_limited_from(count::interval_of(clock.packet_time()));
  }
  if (standing(context_.self.id())) {
    const Admission& own = *known_.at(context_.self.id());
    const bool lasts =
        own.version.first == says.generation() && own.end() > clock.packet_time() + limits::kAdmissionRenewal;
    const bool has_same_limit = own.input_limit_mbps == says.input_limit_mbps();
    const bool knows_better = (is_for_overflow && !own.is_for_overflow()) || !has_same_limit;
    if (knows_better) says.set_until(std::max(says.until(), own.version.second + 1));  // or it would not replace it
    if ((lasts && !knows_better) || own.version >= version_of(says)) return;
    says.set_since(own.shown.epoch);
    if (has_same_limit) says.set_limited_from(own.limited_from);
  }
  if (!stands(context_.self.id(), version_of(says))) return;
  keep(make(wire::sign(says, context_.self.key), says, context_.self.certificate.name));
}

void Admissions::keep(const std::shared_ptr<const Admission>& admission) {
  undated_.erase(admission->router());
  unwritten_[admission->router()] = known_[admission->router()] = admission;
  if (admission->input_limit_mbps > 0)
    crowded_turns_ = Ticker(limits::kCrowdedSpacing);  // guaranteed rates wait for it
}

bool Admissions::excuses(RouterId router) const {
  const auto held = known_.find(router);
  return held != known_.end() && held->second->end() >= context_.clock.packet_time() + limits::kLeastAdmission;
}

// Two intervals more, for it to reach the queue and the judge, and for their meters to fill.
bool Admissions::excuses_guarantees_to(RouterId router, count::Interval interval) const {
  return excuses_links_to(router) && interval <= uint64_t{known_.at(router)->limited_from} + 2;
}

// The stream keeps its order, and summaries join it later. So the judge has it when the overflow report arrives.
void Admissions::back_overflow_report(RouterId router, RouterId neighbor) {
  const link::Neighbor* link = context_.links.find(neighbor);
  const auto held = known_.find(router);
  if (!link || !link->has_session() || !standing(router)) return;
  Peer& peer = peer_on(*link);
  if (std::max(peer.holds[router], peer.pleaded[router]) >= held->second->version) return;
  pb::Control message;
  *message.mutable_admissions()->add_admissions() = held->second->envelope;
  if (context_.links.send(neighbor, message)) peer.pleaded[router] = held->second->version;
}

Admissions::Peer& Admissions::peer_on(const link::Neighbor& link) {
  Peer& peer = peers_[link.neighbor()];
  if (peer.opened == link.opened()) return peer;
  peer = {.opened = link.opened()};
  offers_.open(link.neighbor());
  const bool is_bulk = in_force_.size() > limits::kManyLinks;
  for (const auto& [router, admission] : in_force_) tell(link.neighbor(), peer, *admission, is_bulk);
  return peer;
}

// A router's own admission always goes to all its neighbours, since none of them need have chosen it as a feeder.
void Admissions::tell(RouterId neighbor, Peer& peer, const Admission& admission, bool is_bulk) {
  const RouterId router = admission.router();
  if (holds(peer.holds, admission)) return;
  if (is_bulk && router != context_.self.id() && !context_.links.feeds().is_fed(neighbor)) {
    offers_.offer(neighbor, router);
  } else {
    owe(peer, router);
  }
}

void Admissions::owe(Peer& peer, RouterId author) {
  peer.owed.insert(author);
  is_any_owed_ = true;
}

// Only what is on the disk is offered.
link::Offers::Item Admissions::item_of(RouterId author) const {
  const auto held = undated_.contains(author) && !standing(author) ? versions_.end() : versions_.find(author);
  const bool is_pending = unwritten_.contains(author) || (writing_ && writing_->second.contains(author));
  return {.version = held == versions_.end() ? Admission::Version() : held->second, .is_pending = is_pending};
}

Rejection Admissions::on_offers(RouterId from, const pb::Offers& offers) {
  const link::Neighbor* link = context_.links.find(from);
  if (!link || !link->has_session()) return std::nullopt;
  peer_on(*link);
  return offers_.on_message(from, offers);
}

bool Admissions::stands(RouterId router, Admission::Version version) const {
  const Duration left = count::start_of(version.second) - context_.clock.packet_time();
  return left > 0s && left <= kHorizon && !is_void(router, version);
}

bool Admissions::is_void(RouterId router, Admission::Version version) const {
  const verdict::ExcludedSet& excluded = context_.ledger.excluded();
  return excluded.is_dead_key(router, version.first) || excluded.is_convicted(router);
}

// Not one that is kept only because the time is not known. That must hold up no other.
const Admission* Admissions::standing(RouterId router) const {
  const auto held = known_.find(router);
  if (held == known_.end()) return nullptr;
  return undated_.contains(router) && !stands(router, held->second->version) ? nullptr : held->second.get();
}

Rejection Admissions::on_message(RouterId from, const pb::Admissions& bundle) {
  const link::Neighbor* link = context_.links.find(from);
  if (!link || !link->has_session()) return std::nullopt;
  Peer& peer = peer_on(*link);
  for (const pb::Signed& envelope : bundle.admissions()) {
    if (const auto fault = take(from, peer, envelope)) return context_.counters.reject(fault);
  }
  return std::nullopt;
}

// Returns only what no correct neighbour does.
std::optional<Reject> Admissions::take(RouterId from, Peer& peer, const pb::Signed& envelope) {
  const auto says = wire::peek<pb::Admission>(envelope);
  if (!says || !wire::is_router_id(says->router()) || envelope.ByteSizeLong() > limits::kLargestAdmission)
    return Reject::kMalformed;
  const RouterId router = wire::router_id(says->router());
  const Admission::Version version = version_of(*says);
  if (const Admission* held = standing(router); !held || held->version < version) {
    if (!stands(router, version)) return std::nullopt;
    const wire::Certificate* author = context_.topology.certificate(router);
    if (!author || author->generation < says->generation()) {
      if (peer.early.size() >= limits::kMostOffers) return Reject::kOverBudget;
      peer.early[router] = envelope;
    }
    if (!author || author->generation != says->generation()) return std::nullopt;
    if (!wire::is_signed_by(envelope, *pb::Admission::descriptor(), author->key)) return Reject::kBadSignature;
    keep(make(envelope, *says, author->name));
    offers_.on_item(from, router, true);
  }
  peer.holds[router] = version;
  if (version == known_.at(router)->version) offers_.cancel(from, router);
  return std::nullopt;
}

void Admissions::poll() {
  const Instant now = context_.clock.now();
  if (writing_ && context_.ledger.is_stored(writing_->first)) enforce(std::exchange(writing_, std::nullopt)->second);
  if (!context_.links.caught_up()) return;  // until then its clock may be wrong
  if (reviews_.due(now)) review();
  if (std::exchange(has_overflowed_, may_have_overflowed()) != may_have_overflowed()) is_overflow_written_ = false;
  const bool has_turn = take_turn();
  if (((has_turn && !unwritten_.empty()) || !is_overflow_written_) && !writing_ && writes_.due(now)) write();
  if (has_turn) offers_.poll();
  is_any_owed_ |= std::exchange(sessions_seen_, context_.links.sessions_opened()) != context_.links.sessions_opened();
  if (!in_force_.empty() && is_any_owed_) serve_all();
}

// A bundle that is written as soon as it comes runs through the mesh as one wave, and so does each later one. Where
// routers share cores, that takes those from all of them at once. So there each has a moment of its own.
bool Admissions::take_turn() {
  const Instant now = context_.clock.now();
  const Duration before =
      std::exchange(polled_at_, context_.clock.mesh().time_since_epoch() + kStagger * number(context_.self.id()));
  const bool is_crowded = in_force_.size() > limits::kMostShunned;
  const bool is_dense = context_.links.all().size() >= limits::kManyLinks;  // or it has many hops to go
  if (!context_.links.shares_core() || !is_dense || known_.size() <= limits::kManyLinks)
    return !is_crowded || (!writing_ && crowded_turns_.due(now));
  const Duration spacing = is_crowded ? limits::kCrowdedSpacing : limits::kAdmissionSpacing;
  const bool is_turn = polled_at_ / spacing != before / spacing;
  if (is_turn) writes_ = Ticker(limits::kAdmissionSpacing);
  return is_turn;
}

void Admissions::serve_all() {
  bool is_any_left = false;
  for (const auto& link : context_.links.all()) {
    if (!link->has_session()) continue;
    Peer* peer = link->state() == link::State::kUp && link->has_room() ? &peer_on(*link) : nullptr;
    if (peer) serve(*link, *peer);
    is_any_left |= !peer || !peer->owed.empty();
  }
  is_any_owed_ = is_any_left;
}

// A mesh that has run with a wrong time may have dropped it. Only its author can date it anew.
void Admissions::restore_own() {
  const Clock& clock = context_.clock;
  if (!stored_end_ || !clock.is_known()) return;
  const Duration left = *stored_end_ - clock.mesh();
  stored_end_.reset();
  const Admission* own = standing(context_.self.id());
  if (left > kHorizon || (own && own->is_for_overflow())) return;
  const Instant end = clock.now() + std::clamp<Duration>(left, 0s, limits::kCongestedTime);
  counted_cause_until_ = std::max(counted_cause_until_, end);
  cause_lasts_until_ = std::max(cause_lasts_until_, end);
}

void Admissions::review() {
  restore_own();
  renew();
  for (auto& [neighbor, peer] : peers_) {
    for (const auto& [router, envelope] : std::exchange(peer.early, {})) {
      if (!take(neighbor, peer, envelope)) continue;
      if (link::Neighbor* link = context_.links.find(neighbor)) link->on_waste();
      break;
    }
  }
  if (context_.clock.is_known() || context_.clock.now() >= undated_until_) undated_.clear();
  for (const auto& [router, admission] : known_.in_order()) {
    const bool has_ended =
        undated_.contains(router) ? is_void(router, admission->version) : !stands(router, admission->version);
    if (has_ended) unwritten_[router] = nullptr;
  }
  for (const auto& [router, admission] : unwritten_) {
    if (!admission) known_.erase(router);
  }
}

void Admissions::write() {
  const bool appends = book_.is_worth_appending(unwritten_.size(), known_.size());
  pb::KeptAdmissions kept;
  for (const auto& [router, admission] : appends ? unwritten_ : all_known()) {
    if (admission) {
      *kept.add_admissions() = admission->envelope;
      kept.add_names(admission->shown.routers[0].name);
    } else {
      kept.add_ended(number(router));
    }
  }
  kept.set_has_overflowed(has_overflowed_);
  const bool is_urgent = !unwritten_.empty();  // or only the note of overflow has changed
  appends ? book_.append(std::move(kept), is_urgent) : book_.rewrite(std::move(kept), is_urgent);
  writing_ = {context_.ledger.last_urgent_ticket(), std::exchange(unwritten_, {})};
  is_overflow_written_ = true;
}

void Admissions::enforce(const Held& changes) {
  Held begun;
  Held ended;
  for (const auto& [router, admission] : changes) {
    const uint64_t limit_bps = admission ? kBpsInMbps * admission->input_limit_mbps : 0;
    if (limit_bps > 0 || input_limits_.contains(router))
      context_.counts.tell(&boundary::Counts::set_input_limit, router, limit_bps);
    input_limits_.erase(router);
    if (!admission) {
      ended.insert(in_force_.extract(router));
      versions_.erase(router);
      continue;
    }
    if (limit_bps > 0) input_limits_[router] = limit_bps;
    versions_[router] = admission->version;
    if (in_force_.insert_or_assign(router, admission).second) {
      unannounced_.exchange(router, true);
      begun[router] = admission;
    }
    const bool is_bulk = !few_.take(context_.clock.now());
    for (auto& [neighbor, peer] : peers_) tell(neighbor, peer, *admission, is_bulk);
  }
  if (listener_ && (!begun.empty() || !ended.empty())) listener_->on_congestion_changed(begun, ended);
}

void Admissions::serve(const link::Neighbor& link, Peer& peer) {
  if (peer.owed.empty() || !peer.bundles.due(context_.clock.now())) return;
  std::erase_if(peer.owed, [&](RouterId router) {
    return !in_force_.contains(router) || holds(peer.holds, *in_force_.at(router));
  });
  pb::Control message;
  std::vector<const Admission*> bundled;
  auto at = peer.owed.lower_bound(peer.next);
  for (size_t seen = 0; seen < peer.owed.size(); ++seen, ++at) {
    if (at == peer.owed.end()) at = peer.owed.begin();
    const Admission& admission = *in_force_.at(*at);
    if (admission.end() > context_.clock.packet_time() + kRelayHorizon) continue;
    peer.next = *at;
    if (bundled.size() == limits::kAdmissionsAtOnce) break;
    bundled.push_back(&admission);
    *message.mutable_admissions()->add_admissions() = admission.envelope;
  }
  if (bundled.empty()) return void(peer.bundles = Ticker(limits::kAdmissionSpacing));
  if (!context_.links.send(link.neighbor(), message)) return;
  for (const Admission* admission : bundled) {
    peer.holds[admission->router()] = admission->version;
    if (unannounced_.exchange(admission->router(), false) && listener_) listener_->on_announced(admission->id());
  }
}

}  // namespace tallymesh::audit
