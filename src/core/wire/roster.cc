#include "wire/roster.h"

namespace tallymesh::wire {

pb::Signed Roster::sign(const std::vector<pb::Signed>& certificates, const crypto::SecretKey& operator_key) {
  pb::Roster says;
  says.mutable_certificates()->Add(certificates.begin(), certificates.end());
  return wire::sign(says, operator_key);
}

std::shared_ptr<const Roster> Roster::open(const pb::Signed& envelope, const OperatorKey& operator_key) {
  const auto says = wire::open<pb::Roster>(envelope, operator_key);
  auto roster = std::make_shared<Roster>();
  const auto is_signer = [&](const crypto::PublicKey& key) {
    return is_signed_by(envelope, *pb::Roster::descriptor(), key);
  };
  if (!says) return std::ranges::any_of(operator_key.retired(), is_signer) ? roster : nullptr;
  for (const pb::Signed& one : says->certificates()) {
    auto certificate = Certificate::read(one);
    if (!certificate) continue;
    const size_t id = number(certificate->id);
    roster->by_id_.resize(std::max(roster->by_id_.size(), id + 1));
    roster->by_id_[id] = std::make_shared<const Certificate>(std::move(*certificate));
  }
  return roster;
}

std::shared_ptr<const Certificate> Roster::find(RouterId router, uint32_t serial) const {
  auto listed = number(router) < by_id_.size() ? by_id_[number(router)] : nullptr;
  return listed && listed->serial == serial ? listed : nullptr;
}

}  // namespace tallymesh::wire
