#include "control/audit/harm_counts.h"

#include <numeric>

#include "base/search.h"
#include "base/segments.h"
#include "control/ledger/statement.h"

namespace tallymesh::audit {
namespace {

using count::Cause;
using DamageKind = count::Damage::Kind;

// Harm after so long a rest is another incident. A verdict on a link that keeps failing comes sooner.
constexpr Duration kIncidentGap = 3min;
// Loss that goes on after so long may have another cause. Reports on one loss come closer together.
constexpr Duration kPauseInLoss = 5s;
constexpr size_t kMostOpenCounts = 8192;

// Counts of packets that may have arrived get only half of the room, so that they crowd out no known loss.
constexpr size_t room_for(bool is_reported) { return is_reported ? kMostOpenCounts : kMostOpenCounts / 2; }
// Nor does ordinary overflow crowd out those.
constexpr size_t kRoomForOverflow = kMostOpenCounts / 4;

uint64_t& packets_of(Harm& harm, DamageKind kind) { return harm.packets[static_cast<size_t>(kind)]; }

Places places_between(size_t first, size_t last) {
  Places places;
  for (size_t position = first; position <= last; ++position) places.set(position);
  return places;
}

uint64_t known_packets(const Harm& harm) { return std::reduce(harm.packets.begin(), harm.packets.end()); }

auto gravity_of(const Harm& harm) {
  return gravity(harm.proven_at.any(), harm.found_at.any(), known_packets(harm), harm.unreported);
}

void keep_worst(std::vector<HarmCounts::Row>& rows, size_t most) {
  std::vector<std::pair<decltype(gravity_of({})), HarmCounts::Row*>> ranked;  // rows are large, and costly to sort
  ranked.reserve(rows.size());
  for (HarmCounts::Row& row : rows) ranked.emplace_back(gravity_of(std::get<Harm>(row)), &row);
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) { return one.first; });
  std::vector<HarmCounts::Row> kept(std::min(rows.size(), most));
  for (size_t place = 0; place < kept.size(); ++place) kept[place] = std::move(*ranked[place].second);
  rows = std::move(kept);
}

}  // namespace

std::vector<uint32_t> HarmCounts::generations_on(const Route& route) const {
  std::vector<uint32_t> generations;
  for (const RouterId router : route) generations.push_back(generation_of(router));
  return generations;
}

uint32_t HarmCounts::generation_of(RouterId router) const {
  const wire::Certificate* certificate = context_.topology.certificate(router);
  return certificate ? certificate->generation : 0;
}

// Null if there is no room.
Harm* HarmCounts::count_on(const Route& route, Key key, count::BucketId bucket, size_t most_open) {
  const Instant now = context_.clock.now();
  const bool has_room = open_counts_ < most_open;
  if (!has_room && !(routes_.contains(route) && routes_.at(route).by_key.contains(key))) return nullptr;
  Counts& counts = routes_[route];
  const auto [entry, is_first] = counts.by_key.try_emplace(key);
  open_counts_ += is_first;
  Harm& harm = entry->second;
  if (!std::ranges::equal(route, harm.generations, {}, [&](RouterId router) { return generation_of(router); })) {
    if (!is_first && counts.is_of_interest) ended_.emplace_back(route, key.customer, harm);
    harm = {.cause = key.cause, .first = now, .last = now, .generations = generations_on(route)};
    if (key.cause == Cause::kForgery || context_.ledger.excluded().worst_in(route)) counts.is_of_interest = true;
  }
  revision_ += counts.is_of_interest;
  if (now - harm.last > kPauseInLoss)
    harm.pause = {harm.last, now, packets_of(harm, DamageKind::kDropped), harm.unreported};
  harm.last = now;
  harm.bucket = bucket;
  return &harm;
}

void HarmCounts::on_damage(const Route& route, const count::Damage& damage) {
  const count::Sender& sender = damage.sender;
  if (sender.is_copy || sender.customer == kAllCustomers) return;
  const Cause cause = damage.kind == DamageKind::kDropped ? Cause::kUnexplained : Cause::kForgery;
  const bool is_known = damage.is_reported && !(damage.is_repeated && damage.kind == DamageKind::kDropped);
  Harm* harm = count_on(route, {sender.customer, cause}, sender.bucket, room_for(is_known));
  if (!harm) return;
  (is_known ? packets_of(*harm, damage.kind) : harm->unreported) += damage.count;
  uint64_t& altered = packets_of(*harm, DamageKind::kAltered);
  if (damage.was_called_altered && altered > 0) --altered;
  place_forgery(route, *harm);
}

bool HarmCounts::has_other_harm(const Route& route, CustomerId customer) const {
  const auto counts = routes_.find(route);
  if (counts == routes_.end()) return false;
  const auto& by_key = counts->second.by_key;
  return std::any_of(by_key.lower_bound({customer, Cause{}}), by_key.lower_bound({customer, Cause::kOverflow}),
                     [](const auto& entry) { return known_packets(entry.second) + entry.second.unreported > 0; });
}

// Ordinary overflow is all over a busy mesh. But a protected customer's may be a dropper's excuse, and what follows
// other harm may have the same cause: a link that loses datagrams slows down, and then its queue drops.
void HarmCounts::on_write_off(const Route& route, const count::WriteOff& packet) {
  const bool is_ordinary = packet.cause == Cause::kOverflow && !packet.is_protected;
  if (is_ordinary && !has_other_harm(route, packet.customer)) return;
  Harm* harm = count_on(route, {packet.customer, packet.cause, packet.hop}, packet.bucket,
                        is_ordinary ? kRoomForOverflow : room_for(packet.is_reported));
  if (!harm) return;
  ++(packet.is_reported ? packets_of(*harm, DamageKind::kDropped) : harm->unreported);
  if (packet.cause == Cause::kLinkFailure) harm->found_at = places_between(packet.hop, packet.hop + 1);
  if (packet.cause == Cause::kOverflow) harm->found_at.set(packet.hop);
}

void HarmCounts::on_question(const Route& route, const count::Damage& damage, Bytes header) {
  const count::Sender& sender = damage.sender;
  if (sender.is_copy && sender.length == 0) return;  // a probe is no customer's
  questions_[std::string(as_text(crypto::sha256(header)))] = {route, sender.customer, sender.is_copy,
                                                              context_.clock.now()};
}

// A copy that is lost shows where its customer's packets went missing on that route, but not that any did.
void HarmCounts::on_loss_found(const pb::Statement& statement, size_t hop, bool is_contradiction) {
  const auto asked = questions_.find(statement.subject());
  if (asked == questions_.end()) return;
  const Question& question = asked->second;
  const auto counts = routes_.find(question.route);
  if (counts == routes_.end() || hop + 1 >= question.route.size()) return;
  const auto entry = counts->second.by_key.find({question.customer, Cause::kUnexplained});
  if (entry == counts->second.by_key.end()) return;
  Harm& harm = entry->second;
  uint64_t& dropped = packets_of(harm, DamageKind::kDropped);
  if (question.is_copy && dropped == 0) return;
  const Places place = places_between(hop, hop + 1);
  if (harm.pause && question.asked >= harm.pause->until) {
    const bool is_news = (place & ~harm.found_at).any() || (is_contradiction && harm.proven_at.none());
    const bool has_lost_since = !question.is_copy || dropped > harm.pause->dropped;
    if (is_news && has_lost_since) end_at_pause(question.route, question.customer, harm);
    harm.pause.reset();
  }
  dropped = std::max<uint64_t>(dropped, 1);  // it may have been only overdue when the trace began
  harm.found_at |= place;
  if (is_contradiction) harm.proven_at |= accomplices(question.route, hop, hop + 1);
  counts->second.is_of_interest = true;
  ++revision_;
}

// What came before the pause becomes a count of its own, with the places that were known.
void HarmCounts::end_at_pause(const Route& route, CustomerId customer, Harm& harm) {
  const Harm::Pause pause = harm.pause.value();
  Harm& before = std::get<Harm>(ended_.emplace_back(route, customer, harm));
  before.last = pause.from;
  packets_of(harm, DamageKind::kDropped) -= packets_of(before, DamageKind::kDropped) = pause.dropped;
  harm.unreported -= before.unreported = pause.unreported;
  harm.first = pause.until;
  harm.found_at = harm.proven_at = {};
}

// Up to k routers in a row can agree on where the contradiction shall lie.
Places HarmCounts::accomplices(const Route& route, size_t first, size_t last) const {
  const size_t reach = std::max<size_t>(context_.self.certificate.max_adjacent, 1) - 1;
  return places_between(first - std::min(first, reach), std::min(last + reach, route.size() - 1));
}

// The egress traces forged packets, and we see only the blame that follows. No accident forges a packet, and a route
// is not used once it is barred, so the first blame on the route is taken for the forger's.
void HarmCounts::place_forgery(const Route& route, Harm& harm) {
  const verdict::ExcludedSet& excluded = context_.ledger.excluded();
  if (harm.cause != Cause::kForgery || harm.proven_at.any() || !excluded.bars(route)) return;
  ++revision_;
  for (const auto& [id, blamed] : excluded.all()) {
    const auto first = verdict::is_blame(blamed.verdict) ? position_either_way(route, verdict::route_of(blamed.routers))
                                                         : std::nullopt;
    if (!first) continue;
    const size_t last = *first + blamed.routers.size() - 1;
    if (last > 0 && *first + 1 < route.size()) harm.proven_at |= accomplices(route, *first, last);
  }
}

void HarmCounts::on_excluded(const verdict::Exclusion& exclusion) {
  has_new_verdict_ = true;
  if (!verdict::is_blame(exclusion.verdict)) return;
  heed_accusation(exclusion);
  heed_verdicts();  // at once, as it matters which blame came first
}

// The first statement of its accusation, if that answers a recent question of ours.
std::optional<pb::Statement> HarmCounts::answer_in(const verdict::Exclusion& exclusion) const {
  const auto record = context_.ledger.records().find(exclusion.key);
  if (record == context_.ledger.records().end()) return std::nullopt;
  const auto& statements = record->second.message->accusation().statements();
  const auto first = statements.empty() ? std::nullopt : verdict::Statement::read(statements[0]);
  return first && questions_.contains(first->says.subject()) ? std::optional(first->says) : std::nullopt;
}

const Route* HarmCounts::route_traced_for(const verdict::Exclusion& exclusion) const {
  const auto answer = answer_in(exclusion);
  return answer ? &questions_.at(answer->subject()).route : nullptr;
}

// A liar can withhold the answer to our trace, but not the accusation that the trace drew.
void HarmCounts::heed_accusation(const verdict::Exclusion& exclusion) {
  const auto answer = answer_in(exclusion);
  const auto hop =
      answer ? position_either_way(questions_.at(answer->subject()).route, verdict::route_of(exclusion.routers))
             : std::nullopt;
  if (answer && hop) on_loss_found(*answer, *hop, true);
}

void HarmCounts::heed_verdicts() {
  has_new_verdict_ = false;
  for (auto& [route, counts] : routes_) {
    if (!counts.is_of_interest && !context_.ledger.excluded().worst_in(route)) continue;
    revision_ += !std::exchange(counts.is_of_interest, true);
    for (auto& [key, harm] : counts.by_key) place_forgery(route, harm);
  }
}

Places HarmCounts::places_of(const Route& route, CustomerId customer, Cause cause) const {
  const auto counts = routes_.find(route);
  if (counts == routes_.end() || !counts->second.by_key.contains({customer, cause})) return {};
  const Harm& harm = counts->second.by_key.at({customer, cause});
  return harm.found_at.any() ? harm.found_at : harm.proven_at;
}

void HarmCounts::poll() {
  const Instant now = context_.clock.now();
  if (has_new_verdict_ && verdict_reviews_.due(now)) heed_verdicts();
  if (!sweeps_.due(now)) return;
  std::erase_if(questions_, [&](const auto& entry) { return now - entry.second.asked > limits::kRunIdle; });
  revision_ +=
      std::erase_if(ended_, [&](const Row& row) { return now - std::get<Harm>(row).last > limits::kCaseMemory; });
  end_quiet_counts();
}

void HarmCounts::end_quiet_counts() {
  const auto is_quiet = [&](const auto& entry) { return context_.clock.now() - entry.second.last > kIncidentGap; };
  for (auto& [route, counts] : routes_) {
    for (const auto& entry : counts.by_key) {
      if (!counts.is_of_interest || !is_quiet(entry)) continue;
      ended_.emplace_back(route, entry.first.customer, entry.second);
      ++revision_;
    }
    open_counts_ -= std::erase_if(counts.by_key, is_quiet);
  }
  std::erase_if(routes_, [](const auto& entry) { return entry.second.by_key.empty(); });
  if (ended_.size() > limits::kMostHarms) keep_worst(ended_, limits::kMostHarms);
}

std::vector<HarmCounts::Row> HarmCounts::worst(size_t most) const {
  std::vector<Row> rows = ended_;
  for (const auto& [route, counts] : routes_) {
    if (!counts.is_of_interest) continue;
    for (const auto& [key, harm] : counts.by_key) rows.emplace_back(route, key.customer, harm);
  }
  // A report that was only late has cost nothing.
  std::erase_if(rows, [](const Row& row) { return gravity_of(std::get<Harm>(row)) == gravity_of({}); });
  keep_worst(rows, most);
  std::ranges::stable_sort(rows, std::greater(), [](const Row& row) { return known_packets(std::get<Harm>(row)); });
  return rows;
}

}  // namespace tallymesh::audit
