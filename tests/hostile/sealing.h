// A router's first seal comes long after it has begun to seal, so its status shows that in two ways.
#pragma once

#include "base/limits.h"
#include "wire/status.pb.h"

namespace tallymesh {

// Whether it has sealed since its start, or is about to. For a test that demands no seal, it must not even be about to.
inline bool has_begun_to_seal(const pb::Status& status) { return status.sealed_epoch() > 0 || status.seals_from() > 0; }

// Whether its last seal is at most so much older than it need be.
inline bool has_a_fresh_seal(const pb::Status& status, double within_s = 3) {
  return std::abs(status.mesh_time() - limits::kSealWait - status.sealed_epoch()) < within_s;
}

}  // namespace tallymesh
