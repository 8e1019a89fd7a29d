// What a router that is catching up may still tell. It can wait for the operator for long, and an attack in that time
// must reach somebody. It may lack earlier verdicts and their pardons, but not what it has seen come about.
#pragma once

#include <vector>

#include "wire/status.pb.h"

namespace tallymesh {

// The accusations and convictions that count from after its start. None if it has failed, or is about to know better.
inline std::vector<pb::Exclusion> new_blame_in(const pb::Status& status) {
  std::vector<pb::Exclusion> blame;
  if (status.state() != "catching_up" || status.is_resuming()) return blame;
  for (const pb::Exclusion& one : status.exclusions()) {
    const bool is_blame = one.verdict() == "accused" || one.verdict() == "convicted";
    if (is_blame && one.epoch() >= status.mesh_time() - status.uptime_s()) blame.push_back(one);
  }
  return blame;
}

}  // namespace tallymesh
