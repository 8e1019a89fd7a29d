#include "wire/operator_key.h"

#include <algorithm>

namespace tallymesh::wire {

crypto::Digest signature_id(const pb::Signed& envelope) {
  return crypto::sha256(as_bytes(envelope.signature() + envelope.body()));
}

OperatorKey::OperatorKey(const crypto::PublicKey& current, std::vector<crypto::PublicKey> retired, SignatureIds kept)
    : current_(current), retired_(std::move(retired)), kept_(std::make_shared<const SignatureIds>(std::move(kept))) {}

bool OperatorKey::has_signed(const pb::Signed& envelope, const google::protobuf::Descriptor& type) const {
  const auto is_signer = [&](const crypto::PublicKey& key) { return is_signed_by(envelope, type, key); };
  const bool is_kept = !retired_.empty() && kept().contains(signature_id(envelope));
  return (is_kept && std::ranges::any_of(retired_, is_signer)) || is_signer(current_);
}

const SignatureIds& OperatorKey::kept() const {
  static const SignatureIds none;
  return kept_ ? *kept_ : none;
}

bool OperatorKey::has_retired(const crypto::PublicKey& key) const { return std::ranges::count(retired_, key) > 0; }

bool OperatorKey::follows(const OperatorKey& earlier) const {
  return first() == earlier.first() && (current_ == earlier.current_ || has_retired(earlier.current_));
}

OperatorKey OperatorKey::keeping(SignatureIds more) const {
  OperatorKey wider = *this;
  std::erase_if(wider.disowned_, [&](const crypto::Digest& id) { return more.contains(id); });
  more.insert(kept().begin(), kept().end());
  wider.kept_ = std::make_shared<const SignatureIds>(std::move(more));
  return wider;
}

OperatorKey OperatorKey::disowning(const SignatureIds& more) const {
  if (more.empty()) return *this;
  SignatureIds rest;
  std::ranges::set_difference(kept(), more, std::inserter(rest, rest.end()));
  OperatorKey narrower = *this;
  narrower.kept_ = std::make_shared<const SignatureIds>(std::move(rest));
  narrower.disowned_.insert(more.begin(), more.end());
  return narrower;
}

OperatorKey OperatorKey::with_retirements(Retirements more) const {
  OperatorKey key = *this;
  key.retirements_.merge(more);
  return key;
}

}  // namespace tallymesh::wire
