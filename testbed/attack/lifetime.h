// Attacks on a packet's lifetime. What one correct router passes on just in time may expire at the next, which can
// excuse a dropper nearby, or make sound routers look like one.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: stale`: sends `effort` late packets a second along the route `victims`, which begins at this router. They are
// 0.6 s old, or with `delay_ms` of all ages in the 200 ms below that. With `rate: 0.5` they are as far ahead instead.
class Stale final : public Tactic {
 public:
  explicit Stale(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override;

 private:
  Duration next_age();

  const Attack& attack_;
  std::optional<JunkRun> junk_;
  Stopwatch stopwatch_;
  double owed_ = 0;
  uint32_t sent_ = 0;
};

// `also: edge`: sends `effort` odd packets a second over correct routers, in the hope that two of them count one
// differently: route headers at the edges of intervals and of the lifetime, one route header on several payloads, every
// class and flag, loops, and other routers' names. It asks for traces of some.
class Edge final : public Tactic {
 public:
  explicit Edge(const Attack& attack) : attack_(attack) {}

  // It says nothing about them, so that it stays unblamed and its routes stay open.
  bool on_control_in(Scene&, RouterId, const pb::Control& message) override { return !message.has_trace(); }
  bool on_control_out(Scene&, RouterId, pb::Control& message) override { return !message.has_exchange(); }
  void on_poll(Scene& scene) override;

 private:
  struct Question {
    RouterId neighbor;
    std::string header;
  };

  void send_oddity(Scene& scene, RouterId neighbor);
  Route odd_route(Scene& scene, RouterId neighbor);

  const Attack& attack_;
  Atlas atlas_;
  TokenBucket traces_{15, 15};  // just under what routers serve one asker
  std::multimap<Instant, Question> questions_;
  Stopwatch stopwatch_;
  double owed_ = 0;
};

}  // namespace tallymesh::attack
