#include "control/ledger/evidence.h"

#include <algorithm>
#include <map>
#include <set>

namespace tallymesh::verdict {
namespace {

constexpr uint32_t kFormatWithoutKeys = 1;
constexpr uint32_t kEvidenceFormat = 2;

std::vector<wire::Certificate> certificates_of(const pb::Evidence& evidence) {
  std::vector<wire::Certificate> all;
  for (const pb::Accusation& accusation : evidence.accusations()) {
    for (const pb::Signed& envelope : accusation.certificates()) {
      if (auto certificate = wire::Certificate::read(envelope)) all.push_back(std::move(*certificate));
    }
  }
  return all;
}

// Without those whose names are not of exactly one router, if only names are given.
std::vector<uint32_t> ids_claimed_by(const pb::Evidence& evidence) {
  std::vector<uint32_t> ids;
  if (evidence.format() == kEvidenceFormat) {
    for (const pb::Evidence::Key& key : evidence.keys()) ids.push_back(key.id());
  } else if (evidence.format() == kFormatWithoutKeys) {
    std::map<std::string, std::set<RouterId>> bearers{{"*", {kAnyRouter}}};
    for (const wire::Certificate& router : certificates_of(evidence)) bearers[router.name].insert(router.id);
    for (const std::string& name : evidence.routers()) {
      if (bearers[name].size() == 1) ids.push_back(number(*bearers[name].begin()));
    }
  }
  return ids;
}

}  // namespace

pb::Evidence evidence_of(const Record& record) {
  pb::Evidence evidence;
  evidence.set_format(kEvidenceFormat);
  evidence.set_verdict(std::string(name_of(record.verdict.value_or(Verdict::kAccused))));
  evidence.set_max_compromised(record.highest_f());
  for (const Record::Party& router : record.parties) {
    evidence.add_routers(router.name);
    pb::Evidence::Key& key = *evidence.add_keys();
    key.set_id(number(router.id));
    key.set_generation(router.generation);
  }
  *evidence.mutable_accusations() = record.message->finding().accusations();
  if (record.message->has_accusation()) *evidence.add_accusations() = record.message->accusation();
  return evidence;
}

std::optional<Record> finding_in(const pb::Evidence& evidence) {
  const std::vector<uint32_t> ids = ids_claimed_by(evidence);
  if (ids.empty() || std::ssize(ids) != evidence.routers_size() || evidence.max_compromised() > limits::kHighestF)
    return std::nullopt;
  pb::Record message;
  message.mutable_finding()->mutable_routers()->Add(ids.begin(), ids.end());
  *message.mutable_finding()->mutable_accusations() = evidence.accusations();
  auto finding = Record::read(std::move(message));
  const auto is_key_of = [](const pb::Evidence::Key& key, const Record::Party& router) {
    return key.id() == number(router.id) && key.generation() == router.generation;
  };
  const bool is_as_claimed =
      finding && finding->verdict && name_of(*finding->verdict) == evidence.verdict() &&
      std::ranges::equal(evidence.routers(), finding->parties, {}, {}, &Record::Party::name) &&
      (evidence.format() == kFormatWithoutKeys || std::ranges::equal(evidence.keys(), finding->parties, is_key_of));
  return is_as_claimed ? finding : std::nullopt;
}

uint32_t most_compromised(const pb::Evidence& evidence) {
  uint32_t most = evidence.max_compromised();
  for (const wire::Certificate& router : certificates_of(evidence))
    most = std::max<uint32_t>(most, router.max_compromised);
  return most;
}

}  // namespace tallymesh::verdict
