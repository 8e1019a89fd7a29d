// All of a mesh's certificates under one signature of the operator's. A router that starts with it neither fetches nor
// checks them one by one. It is only a cache: a certificate still enters the map with an advertisement that names its
// serial, and any that the roster lacks is fetched. So an old roster does no harm.
#pragma once

#include "wire/certificate.h"

namespace tallymesh::wire {

class Roster {
 public:
  // A smaller mesh checks its certificates in a few milliseconds, and is spared the file.
  static constexpr size_t kFewestRouters = 100;

  static pb::Signed sign(const std::vector<pb::Signed>& certificates, const crypto::SecretKey& operator_key);
  // Null unless the operator has signed it. One of a retired key that is not kept is only old, and lists nothing.
  static std::shared_ptr<const Roster> open(const pb::Signed& envelope, const OperatorKey& operator_key);

  // Null unless it is listed, and would pass a check of its own: a thief's may have been copied into the folder.
  std::shared_ptr<const Certificate> find(RouterId router, uint32_t serial, const OperatorKey& operator_key) const;

 private:
  crypto::PublicKey signer_{};  // zeros if that was retired already
  std::vector<std::shared_ptr<const Certificate>> by_id_;
};

}  // namespace tallymesh::wire
