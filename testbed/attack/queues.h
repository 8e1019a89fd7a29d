// Attacks on the queues of distant links, with what goes before customers' packets there: summaries and probes.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: chatter`: has correct routers relay made-up summaries to `victims[0]`, until they fill its links from the
// other `victims`. Those are made up to `effort` with neighbours that the two share. Only a summary's last router can
// tell that it is false.
class Chatter final : public Tactic {
 public:
  explicit Chatter(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override;

 private:
  struct Outlet {
    std::vector<Route> segments;
    double owed = 0;
    size_t sent = 0;
  };

  void plan(Scene& scene);
  void plan_through(Scene& scene, RouterId last, const Route& lasts);
  void add(RouterId outlet, Route segment);

  const Attack& attack_;
  Atlas atlas_;
  std::map<RouterId, Outlet> outlets_;  // by neighbour
  Stopwatch stopwatch_;
};

// `also: impostor`: fills the route `victims`, from this router on, with probes in the name of the route's first
// router, and answers no question about them. `rate` of them are expedited.
class Impostor final : public Tactic {
 public:
  explicit Impostor(const Attack& attack) : attack_(attack), route_(attack.victims.begin(), attack.victims.end()) {}

  bool on_control_in(Scene& scene, RouterId from, const pb::Control& message) override;
  void on_poll(Scene& scene) override;

 private:
  const Attack& attack_;
  Route route_;
  Atlas atlas_;
  Stopwatch stopwatch_;
  double owed_bytes_ = 0;
  uint32_t sent_ = 0;
};

}  // namespace tallymesh::attack
