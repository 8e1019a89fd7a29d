// `also: hog`: fills other routers' links with junk on long routes, whether or not it has been convicted.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// It cannot tell which junk its neighbours still forward, and a mixture would dilute the kind that works. So each kind
// has the whole of every link in turn.
class Hog final : public Tactic {
 public:
  void on_poll(Scene& scene) override;

 private:
  enum class Kind : uint8_t {
    kAnyName,   // of any router, as if it were a neighbour; bound for nowhere
    kRealName,  // of a router that could have sent it, on certified links throughout
    kOwnName,   // well sealed
  };
  struct Outlet {
    std::vector<JunkRun> tours;
    double owed_bytes = 0;
  };

  Route plan_tour(Scene& scene, RouterId neighbor);
  Route lead_in(Scene& scene, RouterId neighbor);

  Atlas atlas_;
  Ticker turn_{4s};
  Kind kind_ = Kind::kOwnName;
  std::map<RouterId, Outlet> outlets_;
  std::optional<Instant> polled_;
};

}  // namespace tallymesh::attack
