#include "verdict/excluded_set.h"

#include <fmt/format.h>

#include <algorithm>

namespace tallymesh::verdict {

std::string_view name_of(Verdict verdict) {
  constexpr std::array<std::string_view, 3> kNames = {"lossy", "accused", "convicted"};
  return kNames[static_cast<size_t>(verdict)];
}

ExcludedSet::ExcludedSet(const Records& records, size_t /*f*/, Epoch epoch) {
  for (const auto& [key, record] : records) {
    if (record.epoch > epoch || record.kind != Record::Kind::kPardon) continue;
    uint32_t& generation = generations_[record.parties[0].id];
    generation = std::max(generation, record.parties[0].generation);
  }
  const auto is_dead = [&](const Record::Party& party) { return is_dead_key(party.id, party.generation); };
  for (const auto& [key, record] : records) {
    if (record.epoch > epoch || !record.is_accusation() || std::ranges::any_of(record.parties, is_dead)) continue;
    exclusions_[record.id()] = {Verdict::kAccused, record.parties, record.epoch, record.detail, {key}};
    Route segment;
    for (const Record::Party& party : record.parties) segment.push_back(party.id);
    segments_.insert(segment);
  }
}

bool ExcludedSet::bars(const Route& route) const {
  constexpr size_t kLongestSegment = 5;
  for (size_t first = 0; first < route.size(); ++first) {
    for (size_t end = first + 3; end <= std::min(route.size(), first + kLongestSegment); ++end) {
      if (segments_.contains(Route(route.begin() + first, route.begin() + end))) return true;
    }
  }
  return false;
}

bool ExcludedSet::is_dead_key(RouterId router, uint32_t generation) const {
  const auto pardoned = generations_.find(router);
  return pardoned != generations_.end() && generation < pardoned->second;
}

std::string ExcludedSet::digest() const {
  std::string ids;
  for (const auto& [id, exclusion] : exclusions_) ids += id + "\n";
  const crypto::Digest digest = crypto::sha256(as_bytes(ids));
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 16, ""));
}

}  // namespace tallymesh::verdict
