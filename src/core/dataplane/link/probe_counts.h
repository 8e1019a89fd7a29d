// Which of a neighbour's link probes have arrived. A round is counted only under a ticket that this router has given
// out before its first probe left, so neither a restart nor a replay can make a probe seem lost.
#pragma once

#include <map>

#include "boundary/probes.h"
#include "wire/link_probe.h"

namespace tallymesh::link {

class ProbeCounts final : public boundary::ProbeRounds {
 public:
  // Without a key it takes nothing.
  ProbeCounts(RouterId neighbor, uint8_t circuit, const std::optional<crypto::ShortMac>& key)
      : neighbor_(neighbor), circuit_(circuit), key_(key) {}

  // It counts a probe, and keeps any other word for the control plane. One key serves both ways, so the sender must be
  // checked.
  void on_datagram(Bytes datagram) {
    const auto word = key_ ? wire::LinkProbe::open(datagram, *key_) : std::nullopt;
    if (!word || load<RouterId>(&datagram[1]) != neighbor_ || datagram[wire::LinkProbe::kCircuitAt] != circuit_) return;
    if (word->kind != wire::LinkProbe::Kind::kProbe) {
      if (words_.size() < kMostWaiting) words_.emplace_back(*word, Buffer(word->payload.begin(), word->payload.end()));
    } else if (const auto round = arrived_.find(word->ticket);
               round != arrived_.end() && word->number < wire::kMostProbes) {
      wire::set_bit(round->second, word->number);
    }
  }
  void take_words(const auto& visit) {
    for (auto& [word, payload] : words_) {
      word.payload = payload;
      visit(word);
    }
    words_.clear();
  }

  void open(uint64_t ticket) override { arrived_[ticket]; }
  void close(uint64_t ticket) override { arrived_.erase(ticket); }
  const std::string& arrived(uint64_t ticket) const override { return arrived_.at(ticket); }

 private:
  static constexpr size_t kMostWaiting = 256;

  RouterId neighbor_;
  uint8_t circuit_;
  std::optional<crypto::ShortMac> key_;
  std::map<uint64_t, std::string> arrived_;
  std::vector<std::pair<wire::LinkProbe, Buffer>> words_;
};

}  // namespace tallymesh::link
