// Whatever a neighbour that has the key can say to either end of a probed circuit, and any round that it can sign.
#include "control/probe/locator.h"
#include "fuzz.h"
#include "router/probed_circuit.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

struct NoOutlet final : probe::Outlet {
  bool send(const probe::Envelope& /*envelope*/, Bytes /*datagram*/) override { return true; }
  uint16_t number_of_port(size_t /*port*/) override { return 1; }
  uint64_t own_losses() override { return 0; }
  void on_round(const pb::ProbeRound& /*signed_round*/, probe::Round /*round*/) override {}
};

wire::Certificate certificate_of(RouterId id, const crypto::SecretKey& key) {
  return {.id = id, .key = key.public_key(), .exchange_key = key.public_keys().exchange};
}

}  // namespace

void fuzz(Bytes input) {
  static const crypto::SecretKey own_key({1});
  static const crypto::SecretKey liars_key({2});
  const probe::Ends ends{certificate_of(RouterId{1}, own_key), certificate_of(RouterId{0}, liars_key)};

  if (pb::ProbesSent says; wire::parse(says, input)) {
    says.set_neighbor(1);
    if (auto sent = probe::open_sent(wire::sign(says, liars_key), ends.neighbor, ends.own.id)) {
      probe::Round round{std::move(*sent)};
      round.arrived.set_missing(std::string(as_text(input)));
      const probe::Finding finding = probe::locate(std::vector(3, round));
      require(finding.all.lost <= finding.all.sent, "no more are lost than were sent");
    }
  }

  NoOutlet outlet;
  probe::Circuit circuit(ends, own_key, {}, outlet, probe::Sender::Terms{.plan = {.sizes = {64}}});
  const crypto::ShortMac tags(
      crypto::derive(own_key.shared_with(ends.neighbor.exchange_key).value_or(crypto::Secret()), "link probes"));
  Instant now{};
  for (Reader reader(input); !reader.rest().empty();) {
    const wire::LinkProbe word{reader.get<wire::LinkProbe::Kind>(), reader.get<uint64_t>(), reader.get<uint32_t>(),
                               reader.take(reader.get<uint8_t>())};
    circuit.on_datagram(word.seal(ends.neighbor.id, 0, tags));
    circuit.on_datagram(word.payload);
    circuit.on_time_exceeded(now, word.number, {}, word.payload);
    circuit.poll(now += 1s, MeshTime());
  }
}

}  // namespace tallymesh
