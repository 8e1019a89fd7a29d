#include "wire/roster.h"

#include "wire/credential.h"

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
  if (operator_key.retired().empty() || is_signer(operator_key.current())) roster->signer_ = operator_key.current();
  for (const pb::Signed& one : says->certificates()) {
    auto certificate = Certificate::read(one);
    if (!certificate) continue;
    const size_t id = number(certificate->id);
    roster->by_id_.resize(std::max(roster->by_id_.size(), id + 1));
    roster->by_id_[id] = std::make_shared<const Certificate>(std::move(*certificate));
  }
  return roster;
}

std::shared_ptr<const Certificate> Roster::find(RouterId router, uint32_t serial,
                                                const OperatorKey& operator_key) const {
  auto listed = number(router) < by_id_.size() ? by_id_[number(router)] : nullptr;
  if (!listed || listed->serial != serial) return nullptr;
  return operator_key.retired().empty() || Credential::of(*listed, signer_).is_still_signed_by(operator_key) ? listed
                                                                                                             : nullptr;
}

}  // namespace tallymesh::wire
