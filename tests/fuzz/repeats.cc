// What an ingress can put inside the encryption, beside a customer's packet: repeats.
#include "dataplane/forward/resends.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz.h"

namespace tallymesh {
namespace {

class Egress {
 public:
  explicit Egress(Bytes script) : script_(script.data(), script.size()) {}

  void play() {
    while (script_.remaining_bytes() > 0) {
      const RouterId ingress = wire::router_id(script_.ConsumeIntegralInRange(0, 1));
      const Buffer payload = script_.ConsumeBytes<uint8_t>(script_.ConsumeIntegral<uint8_t>());
      if (!payload.empty() && forward::Resent::holds_resends(payload)) take(ingress, payload);
      if (script_.ConsumeBool()) clock_.advance(clock_.now() + script_.ConsumeIntegral<uint8_t>() * 500ms);
      resent_.poll();
    }
  }

 private:
  void take(RouterId ingress, Bytes payload) {
    size_t bytes = 0;
    for (const Bytes packet : resent_.take(ingress, payload)) {
      require(!packet.empty(), "no empty packet is delivered");
      touch(packet);
      bytes += packet.size();
    }
    require(bytes < payload.size(), "repeats are smaller than what holds them");
    require(resent_.take(ingress, payload).empty(), "no repeat is delivered twice");
  }

  FuzzedDataProvider script_;
  BootId boot_{};
  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  Counters counters_;
  forward::Resent resent_{boot_, clock_, counters_,
                          [](RouterId ingress, wire::RunId) { return 100U * number(ingress); }};
};

}  // namespace

void fuzz(Bytes input) { Egress(input).play(); }

}  // namespace tallymesh
