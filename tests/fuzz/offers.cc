// The packed lists in a neighbour's offers, at a router that has offers of its own to make.
#include "control/flood/offers.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "dataplane/link/links.h"
#include "fuzz.h"
#include "idle_listener.h"

namespace tallymesh {
namespace {

class Offerer final : fuzzing::IdleListener, link::NeighborListener, link::Offers::Owner {
 public:
  explicit Offerer(Bytes script) : script_(script.data(), script.size()) {}

  void play() {
    for (size_t author = 0; author < offered_; ++author) offers_.offer(kNeighbor, wire::router_id(author));
    for (int turns = 0; turns < kMostTurns && script_.remaining_bytes() > 0; ++turns) {
      offers_.on_message(kNeighbor, message());
      clock_.advance(clock_.now() + 1s);
      offers_.poll();
    }
  }

 private:
  static constexpr RouterId kNeighbor{1};
  static constexpr int kMostTurns = 12;

  pb::Offers message() {
    pb::Offers offers;
    offers.set_salt(script_.ConsumeIntegralInRange(0, 1));
    for (std::string* list :
         {offers.mutable_entries(), offers.mutable_requests(), offers.mutable_groups(), offers.mutable_differing()})
      *list = script_.ConsumeBytesAsString(script_.ConsumeIntegralInRange(0, 63));
    return offers;
  }

  link::Offers::Item item_of(RouterId author) const override {
    return {.version = {1, number(author)}, .body = as_bytes("body")};
  }
  void on_requested(RouterId, RouterId author) override {
    require(number(author) < offered_, "only what was offered is sent");
  }
  bool is_dead_key(RouterId, uint32_t) const override { return false; }
  pb::Offers& offers_in(pb::Control& message) const override { return *message.mutable_advertisement_offers(); }

  static inline const wire::Self self_{{}, crypto::SecretKey(crypto::Secret{}), {}};

  FuzzedDataProvider script_;
  size_t offered_ = script_.ConsumeIntegralInRange<size_t>(0, 2 * limits::kOffersAtOnce);
  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  crypto::Random random_{crypto::Secret{}};
  Counters counters_;
  link::Links links_{{self_, clock_, random_, counters_, *this, 250ms, 1400}, neighbors_};
  link::Neighbors neighbors_{{self_, clock_, random_, counters_, *this}, links_};
  link::Offers offers_{clock_, counters_, neighbors_, *this, 1s};
};

}  // namespace

void fuzz(Bytes input) { Offerer(input).play(); }

}  // namespace tallymesh
