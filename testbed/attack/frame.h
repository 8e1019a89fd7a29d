// `also: frame`: tries to get correct routers blamed.
#pragma once

#include <map>

#include "attack/attack.h"
#include "attack/libel.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// Forgeries cost nothing, so they go out from the start. A real contradiction, or a real `lossy` verdict, also costs
// the attacker its own link: it keeps those until the gang has been found out, or if it has no traffic to harm.
class Frame final : public Tactic {
 public:
  explicit Frame(const Attack& attack) : victims_(attack.victims), reckless_(attack.action == Action::kNone) {}

  bool on_control_in(Scene& scene, RouterId from, const pb::Control& message) override;
  void on_poll(Scene& scene) override;

 private:
  void overhear(const pb::Signed& statement);
  void forge_against(Scene& scene, RouterId victim) const;
  void contradict(Scene& scene, const std::vector<RouterId>& victims) const;

  std::vector<RouterId> victims_;
  bool reckless_;
  std::map<RouterId, pb::Signed> overheard_;  // the last real statement of each router
  Libel libel_;
  Ticker round_{1s};
};

}  // namespace tallymesh::attack
