#include "link/shown_certificates.h"

#include "base/limits.h"

namespace tallymesh::link {
namespace {

constexpr size_t kEntryBytes = 128;  // so that tiny ones use up the room too

std::vector<pb::Signed*> certificates_in(pb::Record& record) {
  std::vector<pb::Signed*> all;
  const auto add = [&](auto& holder) {
    for (pb::Signed& certificate : *holder.mutable_certificates()) all.push_back(&certificate);
  };
  if (record.has_accusation()) add(*record.mutable_accusation());
  if (record.has_finding()) std::ranges::for_each(*record.mutable_finding()->mutable_accusations(), add);
  if (record.has_declared()) add(*record.mutable_declared());
  return all;
}

}  // namespace

void ShownCertificates::note(const pb::Record& record) {
  const auto keep = [&](const auto& holder) {
    for (const pb::Signed& one : holder.certificates()) {
      const size_t size = kEntryBytes + one.signature().size() + one.body().size();
      if (bytes_ + size <= kMostBytes && bodies_.try_emplace(one.signature(), one.body()).second) bytes_ += size;
    }
  };
  keep(record.accusation());
  std::ranges::for_each(record.finding().accusations(), keep);
  keep(record.declared());
}

void ShownCertificates::shorten(pb::Record& record) const {
  for (pb::Signed* certificate : certificates_in(record)) {
    const auto shown = bodies_.find(certificate->signature());
    if (shown != bodies_.end() && shown->second == certificate->body()) certificate->clear_body();
  }
}

bool ShownCertificates::restore(pb::Record& record) const {
  size_t restored = 0;
  for (pb::Signed* certificate : certificates_in(record)) {
    if (!certificate->body().empty()) continue;
    const auto shown = bodies_.find(certificate->signature());
    if (shown == bodies_.end()) return false;
    restored += shown->second.size();
    if (restored > limits::kLargestMessage) return false;
    certificate->set_body(shown->second);
  }
  return true;
}

}  // namespace tallymesh::link
