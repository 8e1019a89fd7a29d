#include "control/audit/admission_store.h"

#include <fmt/core.h>

#include "wire/signed.h"

namespace tallymesh::audit {
namespace {

constexpr std::string_view kBookKey = verdict::Ledger::kAdmissionsKey;

}  // namespace

// The keys sort by serial, after that of the whole. A crash may have left entries that the whole has replaced.
std::vector<pb::KeptAdmissions> AdmissionStore::load(const std::map<std::string, std::string>& stored) {
  std::vector<pb::KeptAdmissions> entries;
  for (auto at = stored.lower_bound(std::string(kBookKey)); at != stored.end() && at->first.starts_with(kBookKey);
       ++at) {
    pb::Signed envelope;
    const bool is_readable = !at->second.empty() && wire::parse(envelope, as_bytes(at->second));
    auto kept = is_readable ? wire::open<pb::KeptAdmissions>(envelope, context_.self.key.public_key()) : std::nullopt;
    if (at->first != kBookKey) note_appended(at->first, kept.value_or(pb::KeptAdmissions()));
    if (!kept || kept->serial() < serial_) continue;
    serial_ = kept->serial();
    entries.push_back(std::move(*kept));
  }
  return entries;
}

void AdmissionStore::note_appended(std::string key, const pb::KeptAdmissions& changes) {
  keys_.push_back(std::move(key));
  appended_ += changes.admissions_size() + changes.ended_size() + kEntryCost;
}

std::string AdmissionStore::signed_entry(pb::KeptAdmissions kept) {
  kept.set_serial(++serial_);
  return wire::sign(kept, context_.self.key).SerializeAsString();
}

void AdmissionStore::store(std::string_view key, const std::string& value, bool is_urgent) {
  is_urgent ? void(context_.ledger.store_verdict(key, value)) : context_.ledger.store_aside(key, value);
}

void AdmissionStore::append(pb::KeptAdmissions changes, bool is_urgent) {
  note_appended(fmt::format("{}/{:016x}", kBookKey, serial_ + 1), changes);
  store(keys_.back(), signed_entry(std::move(changes)), is_urgent);
}

void AdmissionStore::rewrite(pb::KeptAdmissions all, bool is_urgent) {
  store(kBookKey, all.ByteSizeLong() == 0 ? "" : signed_entry(std::move(all)), is_urgent);
  for (const std::string& key : std::exchange(keys_, {})) store(key, "", is_urgent);
  appended_ = 0;
}

}  // namespace tallymesh::audit
