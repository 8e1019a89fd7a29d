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

bool OperatorKey::follows(const OperatorKey& earlier) const {
  return first() == earlier.first() &&
         (current_ == earlier.current_ || std::ranges::count(retired_, earlier.current_) > 0);
}

OperatorKey OperatorKey::keeping(SignatureIds more) const {
  more.insert(kept().begin(), kept().end());
  return {current_, retired_, std::move(more)};
}

}  // namespace tallymesh::wire
