// Nothing takes a certificate back, but its router can be retired, and a later operator.pub can end its signature. So
// whoever keeps what a certificate said, and does not check it again, keeps this too.
#pragma once

#include "wire/certificate.h"

namespace tallymesh::wire {

struct Credential {
  RouterId router{};
  uint32_t generation = 0;
  crypto::Digest signature{};         // its signature_id()
  crypto::PublicKey checked_under{};  // the operator's current key, when the certificate was believed

  static Credential of(const Certificate& certificate, const crypto::PublicKey& checked_under) {
    return {certificate.id, certificate.generation, signature_id(certificate.envelope), checked_under};
  }

  bool is_still_signed_by(const OperatorKey& key) const {
    return key.kept().contains(signature) || (checked_under == key.current() && !key.disowned().contains(signature));
  }
};

}  // namespace tallymesh::wire
