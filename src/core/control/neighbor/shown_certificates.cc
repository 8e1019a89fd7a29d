#include "control/neighbor/shown_certificates.h"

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

void ShownCertificates::trim(Pool& pool) {
  std::erase_if(pool, [](const auto& one) { return one.second.use_count() == 1; });
}

void ShownCertificates::note(const pb::Record& record) {
  const auto keep_all = [&](const auto& holder) {
    for (const pb::Signed& one : holder.certificates()) keep(one);
  };
  keep_all(record.accusation());
  std::ranges::for_each(record.finding().accusations(), keep_all);
  keep_all(record.declared());
}

// None has been checked, so another session may have been shown another body under this signature.
void ShownCertificates::keep(const pb::Signed& certificate) {
  const size_t size = kEntryBytes + certificate.signature().size() + certificate.body().size();
  if (bytes_ + size > kMostBytes || shown_.contains(certificate.signature())) return;
  bytes_ += size;
  auto kept = pool_ && pool_->contains(certificate.signature()) ? pool_->at(certificate.signature()) : nullptr;
  if (!kept || kept->body() != certificate.body()) {
    auto copy = std::make_shared<pb::Signed>();  // without any unknown fields, which `size` does not count
    copy->set_body(certificate.body());
    copy->set_signature(certificate.signature());
    kept = std::move(copy);
  }
  shown_.try_emplace(kept->signature(), kept);
  if (pool_) pool_->try_emplace(kept->signature(), kept);
}

void ShownCertificates::shorten(pb::Record& record) const {
  for (pb::Signed* certificate : certificates_in(record)) {
    const auto shown = shown_.find(certificate->signature());
    if (shown != shown_.end() && shown->second->body() == certificate->body()) certificate->clear_body();
  }
}

bool ShownCertificates::restore(pb::Record& record) const {
  size_t restored = 0;
  for (pb::Signed* certificate : certificates_in(record)) {
    if (!certificate->body().empty()) continue;
    const auto shown = shown_.find(certificate->signature());
    if (shown == shown_.end()) return false;
    restored += shown->second->body().size();
    if (restored > limits::kLargestMessage) return false;
    certificate->set_body(shown->second->body());
  }
  return true;
}

}  // namespace tallymesh::link
