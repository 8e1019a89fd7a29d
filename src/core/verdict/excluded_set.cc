#include "verdict/excluded_set.h"

#include <fmt/format.h>

#include <algorithm>

#include "verdict/naming.h"

namespace tallymesh::verdict {
namespace {

LinkId link_of(const std::vector<Record::Party>& routers) {
  return link_between(routers.front().id, routers.back().id);
}

// Either the router's own statement, or more than f of its links, or else every accusation that there is.
Exclusion conviction(RouterId culprit, const std::vector<const Record*>& accusations, size_t f) {
  std::map<RouterId, const Record*> by_accuser;
  Exclusion exclusion{Verdict::kConvicted};
  for (const Record* record : accusations) {
    const Record::Party& first = record->parties.front();
    const Record::Party& last = record->parties.back();
    if (first.id != culprit && last.id != culprit) continue;
    exclusion.routers = {first.id == culprit ? first : last};
    by_accuser.emplace(first.id == culprit ? last.id : first.id, record);
  }
  std::vector<const Record*> grounds = accusations;
  if (by_accuser.contains(culprit)) {
    grounds = {by_accuser[culprit]};
    exclusion.detail = grounds[0]->detail;
  } else if (by_accuser.size() > f) {
    grounds.clear();
    for (const auto& [accuser, record] : by_accuser) grounds.push_back(record);
    std::ranges::stable_sort(grounds, {}, &Record::epoch);
    grounds.resize(f + 1);
    exclusion.detail =
        fmt::format("{} of its neighbours contradict it, and at most {} can be compromised", by_accuser.size(), f);
  } else {
    exclusion.detail = fmt::format("no {} routers explain all the accusations without it", f);
  }
  for (const Record* record : grounds) {
    exclusion.grounds.push_back(record->key());
    exclusion.epoch = std::max(exclusion.epoch, record->epoch);
  }
  return exclusion;
}

}  // namespace

std::string_view name_of(Verdict verdict) {
  constexpr std::array<std::string_view, 3> kNames = {"lossy", "accused", "convicted"};
  return kNames[static_cast<size_t>(verdict)];
}

ExcludedSet::ExcludedSet(const Records& records, size_t f, Epoch epoch, std::span<const Record> supposed) {
  for (const auto& [key, record] : records) {
    if (record.epoch > epoch || record.kind != Record::Kind::kPardon) continue;
    uint32_t& generation = generations_[record.parties[0].id];
    generation = std::max(generation, record.parties[0].generation);
  }
  const auto is_dead = [&](const Record::Party& party) { return is_dead_key(party.id, party.generation); };
  std::vector<const Record*> accusations;
  std::map<std::string, const Record*> registers;
  for (const auto& [key, record] : records) {
    if (record.epoch > epoch || is_dead(record.parties.front())) continue;
    if (record.is_accusation() && !is_dead(record.parties.back())) accusations.push_back(&record);
    if (record.kind == Record::Kind::kLinkVerdict) registers[record.register_key()] = &record;  // keys sort by version
  }
  for (const Record& record : supposed) registers[record.register_key()] = &record;
  add_convictions(accusations, f);
  for (const Record* record : accusations) add(Verdict::kAccused, *record);
  add_lossy(registers, f);
}

void ExcludedSet::add_convictions(const std::vector<const Record*>& accusations, size_t f) {
  std::set<LinkId> links;
  for (const Record* record : accusations) links.insert(link_of(record->parties));
  for (const RouterId culprit : culprits({links.begin(), links.end()}, f)) add(conviction(culprit, accusations, f));
}

void ExcludedSet::add_lossy(const std::map<std::string, const Record*>& registers, size_t f) {
  for (const auto& [key, record] : registers) {
    if (record->says_lossy()) add(Verdict::kLossy, *record);
  }
  std::map<RouterId, Exclusion> routers;
  for (const auto& [id, link] : exclusions_) {
    if (link.verdict != Verdict::kLossy) continue;
    for (const Record::Party& end : link.routers) {
      Exclusion& router = routers.try_emplace(end.id, Exclusion{Verdict::kLossy, {end}}).first->second;
      router.grounds.push_back(link.grounds[0]);
      router.epoch = std::max(router.epoch, link.epoch);
      router.detail = fmt::format("{} of its links are lossy", router.grounds.size());
    }
  }
  for (auto& [id, router] : routers) {
    if (router.grounds.size() > f) add(std::move(router));
  }
}

// A conviction explains, and so replaces, whatever is held against the router's links.
void ExcludedSet::add(Verdict verdict, const Record& record) {
  if (is_convicted(record.parties.front().id) || is_convicted(record.parties.back().id)) return;
  const std::string author = verdict == Verdict::kLossy ? record.parties[0].name + " says: " : "";
  add({verdict, record.parties, record.epoch, author + record.detail, {record.key()}});
}

void ExcludedSet::add(Exclusion exclusion) {
  Verdict& worst = worst_[link_of(exclusion.routers)];
  worst = std::max(worst, exclusion.verdict);
  std::string id = exclusion_id(name_of(exclusion.verdict), exclusion.routers);
  exclusions_.emplace(std::move(id), std::move(exclusion));
}

std::optional<Verdict> ExcludedSet::verdict_on(LinkId link) const {
  const auto worst = worst_.find(link);
  return worst == worst_.end() ? std::nullopt : std::optional(worst->second);
}

bool ExcludedSet::touches(RouterId a, RouterId b) const {
  return worst_.contains(link_between(a, b)) || worst_.contains({a, a}) || worst_.contains({b, b});
}

bool ExcludedSet::is_in_accusation(RouterId router) const {
  return std::ranges::any_of(worst_, [&](const auto& link) {
    return link.second == Verdict::kAccused && (link.first.first == router || link.first.second == router);
  });
}

bool ExcludedSet::bars(const Route& route) const {
  for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
    if (is_accused(route[hop], route[hop + 1]) || (hop > 0 && is_convicted(route[hop]))) return true;
  }
  return false;
}

bool ExcludedSet::is_dead_key(RouterId router, uint32_t generation) const {
  const auto pardoned = generations_.find(router);
  return pardoned != generations_.end() && generation < pardoned->second;
}

std::string ExcludedSet::digest() const {
  std::string ids;
  const auto is_lossy = [&](const Record::Party& end) { return verdict_on({end.id, end.id}) == Verdict::kLossy; };
  for (const auto& [id, exclusion] : exclusions_) {
    const bool is_lossy_link = exclusion.verdict == Verdict::kLossy && exclusion.routers.size() == 2;
    if (!is_lossy_link || std::ranges::none_of(exclusion.routers, is_lossy)) ids += id + "\n";
  }
  const crypto::Digest digest = crypto::sha256(as_bytes(ids));
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 16, ""));
}

}  // namespace tallymesh::verdict
