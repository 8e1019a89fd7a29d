// A relay that harms one in a thousand of one customer's packets, and what the other routers come to say of it.
#pragma once

#include <fmt/core.h>

#include "relay/traffic.h"
#include "router/stage.h"
#include "wire/status.pb.h"

namespace tallymesh::bench {

inline constexpr std::string_view kRelayName = "n0";

// Its statements say that it passed everything on. Payloads are encrypted, so it knows its victim by size.
class Attack final : public Stage {
 public:
  Attack(const Options& options, Findings& findings) : options_(options), findings_(findings) {}

 private:
  static constexpr uint64_t kOneIn = 1000;

  bool on_transit(Insider& insider, const wire::Packet& packet) override {
    if (packet.payload.size() != options_.victims_size() || !findings_.may_attack || ++seen_ % kOneIn != 0) return true;
    note_first(findings_.first_harm);
    if (options_.harm == Harm::kAlter) {
      Buffer altered(packet.bytes.begin(), packet.bytes.end());
      altered.back() ^= 1;
      insider.send_frame(packet.header.route.egress(), altered);
    }
    return false;
  }

  const Options& options_;
  Findings& findings_;
  uint64_t seen_ = 0;
};

// For each event at a source or a sink.
inline void note(Findings& findings, const pb::Event& event) {
  findings.link_failures += event.event() == "link_down";
  if (event.event() != "excluded" || event.verdict() == "congested") return;  // that excludes nothing
  ++findings.verdicts;
  fmt::print(stderr, "{}: {}\n", event.id(), event.detail());
  if (event.verdict() != "accused" && event.verdict() != "convicted") return;
  const bool is_deserved =
      findings.first_harm.load() != Instant() && std::ranges::count(event.routers(), kRelayName) > 0;
  if (!is_deserved) return void(++findings.wrongly_blamed);
  note_first(findings.first_accused);
  if (event.verdict() == "convicted") note_first(findings.first_convicted);
}

}  // namespace tallymesh::bench
