// Packets that no customer sent, and the map that an attacker needs to aim them.
#pragma once

#include <map>

#include "attack/scene.h"

namespace tallymesh::attack {

// No router has this id. Junk that is bound for it meets no egress, which might ask where it came from.
inline constexpr RouterId kNowhere{60000};

// Fits any datagram, on any route.
inline constexpr size_t kLargeJunk = 960;

bool holds(const auto& routers, RouterId router) { return std::ranges::count(routers, router) > 0; }

// The certificates of the mesh, read once.
class Atlas {
 public:
  // Without links if the router is unknown.
  const pb::Certificate& of(Scene& scene, RouterId router);
  std::vector<RouterId> neighbors(Scene& scene, RouterId router);
  // 0 if the link never congests.
  double bytes_per_second(Scene& scene, RouterId from, RouterId to);
  // Adds certified links at random until the route has this many routers, or can go no further without a loop.
  void extend(Scene& scene, Route& route, size_t routers);

 private:
  std::map<RouterId, pb::Certificate> certificates_;
};

// The junk of one route, numbered in order. In the attacker's own name it is well sealed, as copies, so that the egress
// finds nothing wrong and no customer sees it.
class JunkRun {
 public:
  JunkRun(Scene& scene, Route route, wire::Class traffic_class = wire::Class::kOrdinary);

  const Route& route() const { return route_; }
  // `age` may be negative.
  Buffer next(Scene& scene, size_t payload_bytes, Duration age = 0s);

 private:
  Route route_;
  wire::RunId run_;
  uint32_t sequence_ = 0;
  std::optional<wire::PairKey> key_;
};

// Junk of any name and number, which the egress will find forged. Without a payload it is a probe.
Buffer unsealed_junk(Scene& scene, const Route& route, wire::RunId run, uint32_t sequence, size_t payload_bytes);

// For sending at a steady rate, however often the router polls.
class Stopwatch {
 public:
  // Seconds since the last call, and 0 the first time.
  double lap(Instant now) { return seconds(now - std::exchange(last_, now).value_or(now)); }

 private:
  std::optional<Instant> last_;
};

// Packs frames into datagrams, and sends those past the attacker's own queue.
class Barrage {
 public:
  Barrage(Scene& scene, RouterId neighbor) : router_(scene.router), neighbor_(neighbor) {}
  Barrage(const Barrage&) = delete;
  ~Barrage() { flush(); }

  // False once the link takes no more.
  bool add(Bytes frame);

 private:
  void flush();

  Insider& router_;
  RouterId neighbor_;
  Buffer frames_;
  bool is_open_ = true;
};

// Keeps links really full, with junk that ends at their far end and takes only the room that customers leave.
class Ballast {
 public:
  // From now until the link has not been asked for in a while.
  void fill(Scene& scene, RouterId neighbor);
  void on_poll(Scene& scene);

 private:
  struct Load {
    JunkRun junk;
    double bytes_per_second;
    Instant until;
  };
  Atlas atlas_;
  std::map<RouterId, Load> loads_;
};

}  // namespace tallymesh::attack
