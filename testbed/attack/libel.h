// The part of `also: frame` that uses segments: it tries to have a sound one accused, or a correct router named for
// standing in many that hold the attacker.
#pragma once

#include <deque>

#include "attack/junk.h"

namespace tallymesh::attack {

class Libel {
 public:
  void overhear(const pb::Control& message);
  // Evidence that no router should believe, which costs the attacker nothing.
  void forge(Scene& scene, RouterId victim);
  // A real contradiction, and a real `lossy`, each on a new segment from the attacker through or to the victim.
  void contradict(Scene& scene, RouterId victim);

 private:
  Route segment_with(Scene& scene, RouterId victim);

  Atlas atlas_;
  std::deque<pb::Signed> summaries_;  // real ones, of late
  std::deque<pb::Accusation> accusations_;
  uint32_t slots_used_ = 0;
};

}  // namespace tallymesh::attack
