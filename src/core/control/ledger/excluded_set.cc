#include "control/ledger/excluded_set.h"

#include <fmt/format.h>

#include "control/ledger/branches.h"
#include "control/ledger/complaints.h"
#include "control/ledger/naming.h"

namespace tallymesh::verdict {

ExcludedSet::ExcludedSet(const Records& records, size_t f, Epoch epoch, const Sources& deferred) : deferred_(deferred) {
  for (const auto& [key, record] : records) {
    if (record.epoch <= epoch && record.kind == Record::Kind::kPardon) add_pardon(record);
  }
  std::vector<const Record*> in_force;
  for (const auto& [key, record] : records) {
    if (!counts_for(record, epoch) || voids(record) || (!deferred.empty() && deferred.contains(source_of(record))))
      continue;
    add_standing(in_force, record);
  }
  std::ranges::stable_sort(in_force, {}, [](const Record* record) {
    return std::tuple(!record->blames(), record->parties.size(),
                      -std::ranges::count(record->parties, kAnyRouter, &Record::Party::id), record->epoch);
  });
  for (const Record* record : in_force) {
    if (record->verdict && !record->slot.empty())
      doubted_.insert(link_between(record->parties[0].id, record->parties[1].id));
    if (record->verdict == Verdict::kUnstable && !record->was_cut_off) {
      const std::string id = exclusion_id(name_of(Verdict::kUnstable), record->parties);
      for (size_t place = 1; place < record->parties.size(); ++place) {
        if ((record->spared >> place & 1) == 0) said_to_fail_.insert({record->parties[place].id, id});
      }
    }
    const std::string author = record->slot.empty() ? "" : record->parties[0].name + " says: ";
    if (record->verdict) add({*record->verdict, record->parties, record->epoch, author + record->detail, record->key});
  }
  for (Exclusion& router : named_by(Verdict::kLossy, f)) add(std::move(router));
  for (const Exclusion& router : named_by(Verdict::kUnstable, f)) amid_failures_.insert(router.routers[0].id);
}

void ExcludedSet::add_pardon(const Record& pardon) {
  uint32_t& generation = generations_[pardon.parties[0].id];
  generation = std::max(generation, pardon.parties[0].generation);
  const pb::Pardon says = wire::peek<pb::Pardon>(pardon.message->pardon()).value_or(pb::Pardon());
  upheld_.insert(says.upheld().begin(), says.upheld().end());
  for (const auto& [router, latest] : says.lifted()) lifted_.emplace(router, std::pair(latest, says.epoch()));
}

// A router refuses what an accusation replaces. So that it makes no difference which accusations between two deferred
// ends it has, it leaves out all that any of them could replace.
bool ExcludedSet::crosses_deferred_ends(const Route& routers) const {
  const auto is_deferred = [&](const Route& part) { return part.size() > 1 && deferred_.contains(part); };
  return !deferred_.empty() && std::ranges::any_of(parts_of(routers), is_deferred);
}

// Merely counting a router's segments, or their authors, would let a liar frame its neighbour.
std::vector<Exclusion> ExcludedSet::named_by(Verdict verdict, size_t f) const {
  struct Suspect {
    Exclusion exclusion;
    Segments segments;
    bool is_declared = false;
  };
  std::map<RouterId, Suspect> suspects;
  for (const auto& [id, exclusion] : exclusions_) {
    const Route segment = route_of(exclusion.routers);
    if (exclusion.verdict < verdict || segment.size() == 1 || std::ranges::count(segment, kAnyRouter)) continue;
    for (const Record::Party& router : exclusion.routers) {
      // The one that stays up is the one that declares, when its neighbours crash.
      if (exclusion.verdict == Verdict::kUnstable && !said_to_fail_.contains({router.id, id})) continue;
      Suspect& suspect = suspects.try_emplace(router.id, Suspect{{verdict, {router}}}).first->second;
      suspect.exclusion.epoch = std::max(suspect.exclusion.epoch, exclusion.epoch);
      suspect.segments.push_back(segment);
      suspect.is_declared |= exclusion.verdict == verdict;
    }
  }
  std::vector<Exclusion> named;
  for (auto& [router, suspect] : suspects) {
    const size_t count = suspect.segments.size();
    if (count <= f || !suspect.is_declared || verdict_on(Route{router})) continue;
    suspect.exclusion.detail = fmt::format("no {} other routers explain its {} excluded links or segments", f, count);
    if (is_named({router}, suspect.segments, f)) named.push_back(std::move(suspect.exclusion));
  }
  return named;
}

void ExcludedSet::add(Exclusion exclusion) {
  if (const Exclusion* held = find(exclusion)) {
    rests_on_dates_ |= !std::ranges::is_permutation(held->routers, exclusion.routers);
    return;
  }
  if (replaces(exclusion)) return;
  const Route routers = route_of(exclusion.routers);
  if (crosses_deferred_ends(routers)) return;
  const Route from_lower_end = std::min(routers, reversed(routers));
  std::string id = exclusion_id(name_of(exclusion.verdict), exclusion.routers);
  if (exclusions_.contains(id)) {  // it is on other routers of the same names: see manage/namesakes.h
    rests_on_dates_ = true;
    for (const RouterId router : from_lower_end) id += fmt::format("#{}", number(router));
  }
  ids_.emplace(from_lower_end, id);
  enter(routers, exclusion.verdict);
  if (exclusion.verdict == Verdict::kAccused) accused_.insert(routers.begin(), routers.end());
  exclusions_.emplace(id, std::move(exclusion));
}

bool ExcludedSet::holds(const Exclusion& exclusion) const { return find(exclusion) != nullptr; }

const Exclusion* ExcludedSet::find(const Exclusion& exclusion) const {
  const Route routers = route_of(exclusion.routers);
  for (auto [at, end] = ids_.equal_range(std::min(routers, reversed(routers))); at != end; ++at) {
    if (const Exclusion& held = exclusions_.at(at->second); held.verdict == exclusion.verdict) return &held;
  }
  return nullptr;
}

bool ExcludedSet::replaces(const Exclusion& exclusion) const {
  const Route routers = route_of(exclusion.routers);
  return routers.size() == 1 ? is_convicted(routers[0]) : blames_fewer_of(routers);
}

bool ExcludedSet::only_adds_blame_to(const ExcludedSet& before) const {
  const auto stands = [&](const auto& one) {
    return holds(one.second) || (is_blame(one.second.verdict) && replaces(one.second));
  };
  const auto is_blame_or_old = [&](const auto& one) {
    return is_blame(one.second.verdict) || before.holds(one.second);
  };
  const auto is_still_avoided = [&](RouterId router) {
    return amid_failures_.contains(router) || is_convicted(router);
  };
  return std::ranges::includes(before.amid_failures_, amid_failures_) &&
         std::ranges::all_of(before.amid_failures_, is_still_avoided) &&
         std::ranges::all_of(before.exclusions_, stands) && std::ranges::all_of(exclusions_, is_blame_or_old);
}

bool ExcludedSet::blames_fewer_of(const Route& routers) const {
  return !blame_.empty() && std::ranges::any_of(on_parts_of(routers), [&](const Exclusion* part) {
    return is_blame(part->verdict) && count_named(route_of(part->routers)) < count_named(routers);
  });
}

std::vector<const Exclusion*> ExcludedSet::on_parts_of(const Route& routers) const {
  std::vector<const Exclusion*> found;
  for (const Route& part : parts_of(routers)) {
    for (auto [at, end] = ids_.equal_range(part); at != end; ++at) found.push_back(&exclusions_.at(at->second));
  }
  return found;
}

bool ExcludedSet::is_dead_key(RouterId router, uint32_t generation) const {
  const auto pardoned = generations_.find(router);
  return pardoned != generations_.end() && generation < pardoned->second;
}

size_t ExcludedSet::liftings_of(const Record::Party& convict, std::optional<Epoch> dated_before) const {
  const auto [first, end] = lifted_.equal_range(number(convict.id));
  return std::count_if(first, end, [&](const auto& lifted) {
    const auto [generation, date] = lifted.second;
    return generation >= convict.generation && (!dated_before || date < *dated_before);
  });
}

std::vector<Record::Party> ExcludedSet::lifted_keys() const {
  std::vector<Record::Party> keys;
  for (const auto& [router, lifting] : lifted_) {
    if (wire::is_router_id(router)) keys.push_back({wire::router_id(router), lifting.first, "?"});
  }
  return keys;
}

// A dead key is no witness, as it no longer counts among the f. Only the operator can say that a conviction came first.
bool ExcludedSet::voids(const Record& record) const {
  if (record.kind == Record::Kind::kPardon) return false;  // what it upholds outlasts a later one
  const auto is_dead = [&](const Record::Party& party) { return is_dead_key(party.id, party.generation); };
  const Record::Party& first = record.parties[0];
  if (!record.blames()) return is_dead(first);
  const bool is_upheld = record.parties.size() == 1 && upheld_.contains({number(first.id), first.generation});
  return std::ranges::any_of(record.parties, is_dead) ||
         (!is_upheld && std::ranges::any_of(*record.grounds, [&](const Record& ground) { return voids(ground); }));
}

std::string ExcludedSet::digest() const {
  std::string ids;
  for (const auto& [id, exclusion] : exclusions_) {
    const auto stands_in = [own = &exclusion](const Exclusion* part) {
      return part != own && part->verdict >= own->verdict;
    };
    if (std::ranges::none_of(on_parts_of(route_of(exclusion.routers)), stands_in)) ids += id + "\n";
  }
  for (const Source& source : deferred_) {
    ids += "deferred";
    for (const RouterId router : source) ids += router == kAnyRouter ? " *" : fmt::format(" {}", number(router));
    ids += "\n";
  }
  const crypto::Digest digest = crypto::sha256(as_bytes(ids));
  return fmt::format("{}{:02x}", deferred_.empty() ? "" : "partial-",
                     fmt::join(digest.begin(), digest.begin() + 16, ""));
}

}  // namespace tallymesh::verdict
