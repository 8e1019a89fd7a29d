// What a worker still asks of the control plane, and waits for. The answer may take a search or a key exchange, so
// these work only on one thread. Each is to become a part of the table, with an event for a miss. Never add one.
#pragma once

#include <functional>

#include "wire/certificate.h"

namespace tallymesh::boundary {

// The secret that this router shares with that one. Empty if the certificate's key is unfit.
using SharedSecret = std::function<std::optional<crypto::Secret>(const wire::Certificate&)>;

}  // namespace tallymesh::boundary
