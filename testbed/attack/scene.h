// What every piece of an attacker has to hand when its router calls it.
#pragma once

#include <functional>
#include <random>

#include "attack/attack.h"
#include "attack/gang.h"
#include "base/pacing.h"
#include "router/stage.h"
#include "wire/pair_key.h"

namespace tallymesh::attack {

// Cheap enough to throw for every packet. The standard's distributions differ between libraries, so none is used.
class Dice {
 public:
  explicit Dice(const crypto::Secret& seed) : engine_(load<uint64_t>(seed.data())) {}

  uint64_t operator()() { return engine_(); }
  uint64_t below(uint64_t bound) { return engine_() % bound; }
  bool chance(double probability) { return static_cast<double>(engine_() >> 11) * 0x1p-53 < probability; }
  std::string junk(size_t size);

  template <typename Range>
  const auto& pick(const Range& range) {
    return range[below(range.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// A router's place on a route.
struct Hop {
  RouterId upstream;
  RouterId downstream;

  // Empty unless the router is strictly between the route's ends.
  static std::optional<Hop> of(RouterId router, const wire::RouteView& route);
};

// What the lab does for an attacker.
struct Informant {
  std::function<Owner(const wire::Packet&)> owner_of;  // see Oracle
  // Called with each packet, still intact, as it is harmed. The host adds the true time: see HarmRecorder.
  std::function<void(const wire::Packet&)> on_harm;
};

struct Scene {
  Insider& router;
  const Gang& gang;
  Dice& dice;
  Instant now;                     // of the last poll
  const Informant* lab = nullptr;  // a test's own attacker has none

  Epoch epoch() const;
  // These two are empty if the router is unknown.
  std::optional<pb::Certificate> certificate_of(RouterId id) const;
  std::optional<wire::PairKey> key_shared_with(RouterId id) const;
  // Makes a packet of the route header in `frame`. It is sealed as a copy, so that no customer sees it.
  void seal(const wire::PairKey& key, Buffer& frame, Bytes payload) const;
  std::vector<RouterId> correct_neighbors() const;
  // Of the attack's victims, or else of the correct neighbours, those that a working link leads to.
  std::vector<RouterId> victims_next_door(const Attack& attack) const;
  bool is_victims(const Attack& attack, const wire::Packet& packet) const;
  // The hop of this router on the route of a route header or packet. Empty unless it is in transit here.
  std::optional<Hop> hop_of(Bytes header) const;

  bool send(RouterId neighbor, const pb::Control& message) const;
  void broadcast(const pb::Control& message) const;
};

}  // namespace tallymesh::attack
