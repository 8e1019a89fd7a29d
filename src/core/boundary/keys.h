// How a worker comes by the keys that it shares with other routers. It holds no secret key of the router's and makes
// no exchange: the control plane does, ahead of need or at a miss.
#pragma once

#include "wire/certificate.h"

namespace tallymesh::boundary {

// Event: the worker has no key for the holder of this certificate. It asks once for each certificate.
struct KeyMissing {
  const wire::Certificate& certificate;
};

// Command: the secret that this router shares with the holder. Empty if the certificate's key is unfit.
struct SetKey {
  const wire::Certificate& certificate;
  std::optional<crypto::Secret> shared;
};

class KeyEvents {
 public:
  virtual void on(const KeyMissing& event) = 0;

 protected:
  ~KeyEvents() = default;
};

}  // namespace tallymesh::boundary
