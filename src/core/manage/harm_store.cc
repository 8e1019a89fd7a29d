#include "manage/harm_store.h"

#include <fmt/format.h>

#include "base/codec.h"

namespace tallymesh {
namespace {

constexpr size_t kMostEntries = 256;  // suspicions, and doubts

pb::Harm::Cause cause_of(count::Cause cause) {
  constexpr std::array kCauses = {pb::Harm::UNEXPLAINED, pb::Harm::FORGERY, pb::Harm::LINK_FAILURE, pb::Harm::OVERFLOW};
  return kCauses[static_cast<size_t>(cause)];
}

auto gravity_of(const pb::Harm& harm) {
  return audit::gravity(!harm.proven_at().empty(), !harm.found_at().empty(),
                        harm.dropped() + harm.altered() + harm.invented() + harm.duplicated(), harm.unreported());
}

// To the nearest, so that it stays the same through restarts. A `clear` forgives by this date.
uint64_t second_of(const Clock& clock, Instant harm) {
  return std::max<int64_t>(std::chrono::round<std::chrono::seconds>(clock.mesh_of(harm).time_since_epoch()).count(), 0);
}

Duration age_of(const Clock& clock, uint64_t second) {
  const auto latest = static_cast<uint64_t>(limits::kLatestMeshTime.time_since_epoch() / 1s);
  return clock.mesh() - MeshTime(static_cast<int64_t>(std::min(second, latest)) * 1s);
}

// The times move with every slew of the clock, and that is no news.
std::string news_in(pb::Book book) {
  for (pb::Harm& harm : *book.mutable_harm()) {
    harm.clear_first_at();
    harm.clear_last_at();
    harm.clear_revision();
  }
  return book.SerializeAsString();
}

// Releases before 0.4 gave no ids, and their dates moved a little from one write to the next.
bool is_same_count(const pb::Harm& a, const pb::Harm& b) {
  if (a.has_id() || b.has_id()) return a.id() == b.id();
  return a.customer() == b.customer() && a.cause() == b.cause() && std::ranges::equal(a.routers(), b.routers()) &&
         (a.cause() == pb::Harm::UNEXPLAINED || std::ranges::equal(a.found_at(), b.found_at())) &&
         std::abs(a.first_at() - b.first_at()) < 1;
}

// A later boot can add only a detour.
auto recency_of(const pb::Harm& harm) { return std::tuple(harm.revision(), harm.last_at(), harm.detour_size()); }

}  // namespace

void HarmStore::load(const std::map<std::string, std::string>& stored) {
  first_boot_ = context_.self.boot;
  const auto found = stored.find(std::string(verdict::Ledger::kHarmKey));
  if (found == stored.end()) return;
  if (!wire::parse(earlier_, as_bytes(found->second))) earlier_.Clear();
  saved_ = news_in(earlier_);
  for (const pb::Book::Suspicion& suspicion : earlier_.suspicions()) suspicions_.push_back({suspicion});
  for (const pb::Book::Doubt& doubt : earlier_.doubts()) doubts_.push_back({doubt});
  recall_undated();
}

void HarmStore::on_step() {
  forget_ended();
  recall_undated();
  made_from_ = {};
  if (!investigation_.worst_harm(1).empty()) saved_.clear();  // this boot's harm is on the disk with wrong dates
}

void HarmStore::recall_undated() {
  for (auto& [suspicion, is_recalled] : suspicions_) is_recalled |= recall(suspicion);
  for (auto& [doubt, is_recalled] : doubts_) is_recalled |= recall(doubt);
}

// What has been forgiven since the start, or has run out, does not come back.
void HarmStore::forget_ended() {
  std::erase_if(doubts_, [&](const auto& one) {
    const std::pair whose(wire::router_id(one.stored.egress()), wire::router_id(one.stored.router()));
    return one.is_recalled && !steering_.shunned().doubts().contains(whose);
  });
  if (suspicions_.empty()) return;
  const std::vector<audit::Incident> held = steering_.suspects().incidents();
  std::erase_if(suspicions_, [&](const auto& one) {
    return one.is_recalled &&
           std::ranges::count(held, wire::route_of(one.stored.route()), &audit::Incident::route) == 0;
  });
}

void HarmStore::add_undated(pb::Book& book) const {
  for (const auto& one : suspicions_) {
    if (std::cmp_less(book.suspicions_size(), 2 * kMostEntries)) *book.add_suspicions() = one.stored;
  }
  for (const auto& one : doubts_) {
    if (std::cmp_less(book.doubts_size(), 2 * kMostEntries)) *book.add_doubts() = one.stored;
  }
}

void HarmStore::add_suspicions(pb::Book& book) const {
  const std::vector<audit::Incident> incidents = steering_.suspects().incidents();
  for (const audit::Incident& incident : std::span(incidents).first(std::min(incidents.size(), kMostEntries))) {
    pb::Book::Suspicion& suspicion = *book.add_suspicions();
    for (const RouterId router : incident.route) suspicion.add_route(number(router));
    for (const RouterId router : incident.suspects) suspicion.add_suspects(number(router));
    if (incident.hop) suspicion.set_hop(*incident.hop);
    suspicion.set_second(second_of(context_.clock, incident.when));
  }
}

// The short ones come and go with every full queue, which is not worth a write.
void HarmStore::add_doubts(pb::Book& book) const {
  const Clock& clock = context_.clock;
  for (const auto& [whose, held] : steering_.shunned().doubts()) {
    if (held.until <= clock.now() + limits::kDetourTime || book.doubts().size() == kMostEntries) continue;
    pb::Book::Doubt& doubt = *book.add_doubts();
    doubt.set_egress(number(whose.first));
    doubt.set_router(number(whose.second));
    doubt.set_hour(std::chrono::round<std::chrono::hours>(clock.mesh_of(held.until).time_since_epoch()).count());
    for (const RouterId router : held.trouble.route) doubt.add_route(number(router));
    doubt.set_second(second_of(clock, held.trouble.last_harm));
  }
}

bool HarmStore::recall(const pb::Book::Suspicion& suspicion) {
  const Clock& clock = context_.clock;
  const Duration age =
      std::max<Duration>(age_of(clock, std::max(suspicion.second(), uint64_t{60} * suspicion.minute())), 0s);
  const auto length = static_cast<size_t>(suspicion.route_size());
  if (age >= limits::kDetourTime || length < 2 || length > wire::kMaxRoute) return false;
  audit::Incident incident{.why = "it met trouble there before this router restarted", .when = clock.now() - age};
  incident.route = wire::route_of(suspicion.route());
  for (const uint32_t id : suspicion.suspects()) incident.suspects.push_back(wire::router_id(id));
  if (suspicion.has_hop()) incident.hop = suspicion.hop();
  if (incident.route.front() == context_.self.id()) steering_.recall(incident);
  return true;
}

bool HarmStore::recall(const pb::Book::Doubt& doubt) {
  const Clock& clock = context_.clock;
  const Duration left = std::min(MeshTime(std::chrono::hours(doubt.hour())) - clock.mesh(), limits::kCaseMemory);
  if (left <= 0s) return false;
  const RouterId router = wire::router_id(doubt.router());
  steer::Trouble trouble{{context_.self.id(), router, wire::router_id(doubt.egress())}};
  if (doubt.route_size() > 2 && std::cmp_less_equal(doubt.route_size(), wire::kMaxRoute))
    trouble.route = wire::route_of(doubt.route());
  // A date that lies ahead is read again when the clock steps, and the later reading then counts.
  if (const Duration age = age_of(clock, doubt.second()); age > -1s) trouble.last_harm = clock.now() - age;
  steering_.shunned().doubt(router, trouble, clock.now() + left);
  return true;
}

uint64_t HarmStore::id_of(const audit::HarmCounts::Row& row) const {
  const audit::Harm& harm = std::get<audit::Harm>(row);
  const bool is_by_place = harm.cause == count::Cause::kLinkFailure || harm.cause == count::Cause::kOverflow;
  std::string name = fmt::format("{} {} {} {} {}", static_cast<uint64_t>(first_boot_),
                                 static_cast<uint32_t>(std::get<CustomerId>(row)), static_cast<int>(harm.cause),
                                 (harm.first - Instant()).count(), is_by_place ? harm.found_at.to_string() : "");
  for (const RouterId router : std::get<Route>(row)) name += fmt::format(" {}", number(router));
  const crypto::Digest digest = crypto::sha256(as_bytes(name));
  return Reader(digest).get<uint64_t>();
}

pb::Harm HarmStore::message_of(const audit::HarmCounts::Row& row) const {
  const Route& route = std::get<Route>(row);
  const audit::Harm& harm = std::get<audit::Harm>(row);
  const auto packets = [&](count::Damage::Kind kind) { return harm.packets[static_cast<size_t>(kind)]; };
  const auto unix_seconds = [&](Instant at) { return seconds(context_.clock.mesh_of(at).time_since_epoch()); };
  pb::Harm message;
  message.set_id(id_of(row));
  message.set_revision((context_.clock.now() - Instant()) / 1ms);
  message.set_customer(name_of_(std::get<CustomerId>(row)));
  message.set_cause(cause_of(harm.cause));
  message.set_dropped(packets(count::Damage::Kind::kDropped));
  message.set_altered(packets(count::Damage::Kind::kAltered));
  message.set_invented(packets(count::Damage::Kind::kInvented));
  message.set_duplicated(packets(count::Damage::Kind::kDuplicated));
  message.set_unreported(harm.unreported);
  message.mutable_generations()->Assign(harm.generations.begin(), harm.generations.end());
  message.set_first_at(unix_seconds(harm.first));
  message.set_last_at(unix_seconds(harm.last));
  for (size_t position = 0; position < route.size(); ++position) {
    const std::string name = context_.topology.name_of(route[position]);
    message.add_routers(name);
    if (harm.found_at[position]) message.add_found_at(name);
    if (harm.proven_at[position]) message.add_proven_at(name);
  }
  return message;
}

std::vector<HarmStore::Entry> HarmStore::worst() const {
  std::vector<Entry> all;
  std::map<uint64_t, size_t> by_id;
  for (const pb::Harm& harm : earlier_.harm()) {
    if (harm.last_at() < forgotten_before_ || harm.routers().empty()) continue;
    by_id[harm.id()] = all.size();
    all.push_back({harm, harm.last_at()});
  }
  for (const audit::HarmCounts::Row& row : investigation_.worst_harm(limits::kMostHarms)) {
    Entry entry{message_of(row), std::get<audit::Harm>(row).last, std::get<audit::Harm>(row).bucket};
    // A copy has brought this one back. It can know more only if the router was resumed from a snapshot.
    const auto copied = by_id.find(entry.harm.id());
    if (copied == by_id.end()) {
      all.push_back(std::move(entry));
    } else if (context_.self.boot == first_boot_ || gravity_of(entry.harm) >= gravity_of(all[copied->second].harm)) {
      all[copied->second] = std::move(entry);
    }
  }
  std::ranges::stable_sort(all, std::greater(), [](const Entry& entry) { return gravity_of(entry.harm); });
  all.resize(std::min(all.size(), limits::kMostHarms));
  for (Entry& entry : all) {
    const auto kept = detours_.empty() ? detours_.end() : detours_.find(entry.key());
    if (kept == detours_.end()) continue;
    for (const RouterId router : kept->second) entry.harm.add_detour(context_.topology.name_of(router));
  }
  return all;
}

void HarmStore::keep_detours(const verdict::ExcludedSet& before) {
  std::map<EntryKey, Route> kept;
  for (const Entry& entry : worst()) {
    kept.insert(detours_.extract(entry.key()));
    Route route;
    for (const std::string& name : entry.harm.routers()) {
      if (const auto router = context_.topology.router_named(name)) route.push_back(*router);
    }
    if (!entry.harm.detour().empty() || std::ssize(route) < entry.harm.routers_size() ||
        context_.ledger.excluded().worst_in(route) >= before.worst_in(route))
      continue;
    const Route detour = steering_.last_route_of(route.back(), entry.bucket);
    if (before.bars(detour)) continue;  // nothing was sent since
    kept.emplace(entry.key(), detour);
    made_from_ = {};
  }
  detours_ = std::move(kept);
}

void HarmStore::save() {
  verdict::Ledger& ledger = context_.ledger;
  if (context_.clock.is_known()) {
    suspicions_.clear();
    doubts_.clear();
    forgotten_before_ = seconds(context_.clock.mesh().time_since_epoch() - limits::kCaseMemory);
  }
  if (!ledger.may_store_aside()) return;
  forget_ended();
  pb::Book book;
  add_suspicions(book);
  add_doubts(book);
  add_undated(book);
  const std::tuple sources(investigation_.harm().revision(), context_.clock.mesh().time_since_epoch() / 1h,
                           book.SerializeAsString());
  if (std::exchange(made_from_, sources) == sources) return;
  for (Entry& entry : worst()) *book.add_harm() = std::move(entry.harm);
  // A time server may be wrong, so what seems too old stays on the disk while there is room.
  for (const pb::Harm& harm : earlier_.harm()) {
    if (harm.last_at() < forgotten_before_ && std::cmp_less(book.harm_size(), limits::kMostHarms))
      *book.add_harm() = harm;
  }
  const std::string whole = book.SerializeAsString();
  if (std::exchange(saved_, news_in(std::move(book))) != saved_) ledger.store_aside(verdict::Ledger::kHarmKey, whole);
}

void HarmStore::describe(steer::Forecast& forecast, pb::Status& status) const {
  std::vector<Entry> all = worst();
  const routing::Topology& topology = context_.topology;
  for (auto& [harm, last, bucket] : all) {
    if (const auto egress = topology.router_named(*harm.routers().rbegin())) {
      for (const RouterId router : forecast.route_of(*egress, bucket)) harm.add_new_route(topology.name_of(router));
    }
    harm.clear_id();
    harm.clear_revision();
    *status.add_harm() = std::move(harm);
  }
}

std::vector<pb::Harm> HarmStore::to_copy() const {
  std::vector<pb::Harm> all;
  for (Entry& entry : worst()) all.push_back(std::move(entry.harm));
  return all;
}

// What is too old goes first when there is no room, so a copy that is played again pushes nothing out.
void HarmStore::adopt(const std::vector<pb::Harm>& copied) {
  auto& all = *earlier_.mutable_harm();
  for (const pb::Harm& harm : copied) {
    const auto known = std::ranges::find_if(all, std::bind_front(is_same_count, std::cref(harm)));
    if (known == all.end()) {
      *all.Add() = harm;
    } else if (recency_of(harm) > recency_of(*known)) {
      *known = harm;
    }
  }
  const double oldest = seconds(context_.clock.mesh().time_since_epoch() - limits::kCaseMemory);
  const auto worth = [&](const pb::Harm* harm) { return std::pair(harm->last_at() >= oldest, gravity_of(*harm)); };
  std::stable_sort(all.pointer_begin(), all.pointer_end(), [&](auto* a, auto* b) { return worth(a) > worth(b); });
  while (std::cmp_greater(all.size(), limits::kMostHarms)) all.RemoveLast();
  made_from_ = {};
}

}  // namespace tallymesh
