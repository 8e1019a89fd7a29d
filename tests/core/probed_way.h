// Two ends of a probed circuit, and stages of plain boxes from the first to the second, on a virtual clock.
#pragma once

#include <functional>
#include <random>
#include <set>

#include "control/probe/locator.h"
#include "router/probed_circuit.h"

namespace tallymesh::probe {

class ProbedWay {
 public:
  static constexpr Duration kStep = 20ms;

  struct Passing {
    size_t stage;
    size_t box;
    size_t size;
    uint8_t dscp;
  };

  // Both have four equal paths. A box answers from the address of the link by which a datagram came.
  enum class Layout : uint8_t { kFourApart, kTwoByTwo };

  ProbedWay(uint64_t seed, Layout layout, uint64_t capacity_bps = 0) : random_(seed), layout_(layout) {
    terms_ = {.plan = {.sizes = Plan::usual_sizes(1472)}, .capacity_bps = capacity_bps};
    rehash();
    restart(0);
    restart(1);
  }

  void restart(size_t end) {
    crypto::Secret seed{};
    store(seed.data(), random_());
    End& own = ends_.at(end);
    own.circuit.emplace(Ends{own.certificate, ends_.at(1 - end).certificate}, own.key, seed, own,
                        end == 0 ? std::optional(terms_) : std::nullopt);
  }
  void rehash() {
    for (uint8_t& path : path_of_port_) path = random_() % 4;
  }
  // Up to so many ports of one path that avoids that box move to one that crosses it.
  void move_ports_to(size_t stage, size_t box, size_t ports) {
    uint8_t to = 0;
    while (box_on(to, stage) != box) ++to;
    for (size_t port = 0; port < terms_.plan.source_ports && ports > 0; ++port) {
      if (path_of_port_.at(port) != (to ^ 3)) continue;
      path_of_port_.at(port) = to;
      --ports;
    }
  }
  bool chance(double probability) { return static_cast<double>(random_()) < probability * 0x1p64; }

  // Calls `on_finding` after each round, and stops if that returns true.
  void run(Duration time, const std::function<bool(const Finding&)>& on_finding = {}) {
    for (const Instant until = now_ + time; now_ < until;) {
      now_ += kStep;
      for (const auto& event : std::exchange(in_flight_, {})) event();
      for (End& end : ends_) end.circuit->poll(now_, MeshTime(now_ - Instant()));
      if (std::exchange(has_news_, false) && on_finding && on_finding(finding())) return;
    }
  }
  Finding finding() const {
    const auto old = std::ranges::upper_bound(ended_, now_ - kAlarmWindow) - ended_.begin();
    return locate(std::span(rounds).subspan(old));
  }

  size_t boxes_in_a_stage() const { return layout_ == Layout::kFourApart ? 4 : 2; }
  std::vector<Hop> addresses_of(size_t stage, size_t box) const {
    std::set<Hop> all;
    for (uint8_t path = 0; path < 4; ++path) {
      if (box_on(path, stage) == box) all.insert(address_on(path, stage));
    }
    return {all.begin(), all.end()};
  }
  void deliver(size_t end, const Buffer& datagram) {
    in_flight_.emplace_back([this, end, datagram] { ends_.at(end).circuit->on_datagram(datagram); });
  }
  Duration elapsed() const { return now_ - Instant(); }
  const Sender& sender() const { return *ends_[0].circuit->sender(); }
  const wire::Certificate& certificate(size_t end) const { return ends_.at(end).certificate; }
  const crypto::SecretKey& key(size_t end) const { return ends_.at(end).key; }

  std::function<bool(const Passing&)> drops = [](const Passing&) { return false; };
  std::function<bool(size_t stage, size_t box)> answers = [](size_t, size_t) { return true; };  // once a second
  std::function<void(size_t to, Buffer& datagram)> on_wire = [](size_t, Buffer&) {};
  bool drops_only_probes = false;
  uint64_t receivers_own_losses = 0;
  uint64_t probes_dropped = 0;
  uint64_t bytes_sent = 0;    // by the first end
  std::vector<Round> rounds;  // as the first end has them
  std::vector<pb::ProbeRound> receivers_rounds;

 private:
  struct End final : Outlet {
    End(ProbedWay& its_way, uint8_t id) : way(its_way), index(id), key({id, 7}) {
      certificate.id = RouterId{id};
      certificate.generation = 1;
      certificate.key = key.public_key();
      certificate.exchange_key = key.public_keys().exchange;
    }
    bool send(const Envelope& envelope, Bytes datagram) override {
      way.carry(index, envelope, Buffer(datagram.begin(), datagram.end()));
      return true;
    }
    uint16_t number_of_port(size_t port) override { return 40000 + port; }
    uint64_t own_losses() override { return way.receivers_own_losses; }
    void on_round(const pb::ProbeRound& signatures, Round round) override {
      if (index == 1) return way.receivers_rounds.push_back(signatures);
      way.rounds.push_back(std::move(round));
      way.ended_.push_back(way.now_);
      way.has_news_ = true;
    }

    ProbedWay& way;
    size_t index;
    crypto::SecretKey key;
    wire::Certificate certificate;
    std::optional<Circuit> circuit;
  };

  size_t box_on(uint8_t path, size_t stage) const { return layout_ == Layout::kFourApart ? path : path >> stage & 1; }
  Hop address_on(uint8_t path, size_t stage) const {
    return {{static_cast<uint8_t>(1 + stage), static_cast<uint8_t>(stage == 0 ? box_on(path, 0) : path)}};
  }

  void carry(size_t from, const Envelope& envelope, Buffer datagram) {
    if (from == 0) bytes_sent += datagram.size() + wire::kUnderlayOverhead;
    const uint8_t path = path_of_port_.at(envelope.port);
    for (size_t stage = 0; from == 0 && stage < 2; ++stage) {
      const size_t box = box_on(path, stage);
      if (envelope.hop_limit == stage + 1) return answer(stage, box, envelope.port, address_on(path, stage));
      const bool is_probe = datagram[wire::LinkProbe::kKindAt] == static_cast<uint8_t>(wire::LinkProbe::Kind::kProbe);
      if ((drops_only_probes && !is_probe) || !drops({stage, box, datagram.size(), envelope.dscp})) continue;
      probes_dropped += is_probe;
      return;
    }
    on_wire(1 - from, datagram);
    deliver(1 - from, datagram);
  }

  void answer(size_t stage, size_t box, size_t port, const Hop& from) {
    if (!answers(stage, box) || !icmp_.try_emplace({stage, box}, 1, 6).first->second.take(now_)) return;
    in_flight_.emplace_back([=, this] { ends_[0].circuit->on_time_exceeded(now_, port, from.address, {}); });
  }

  std::mt19937_64 random_;
  Layout layout_;
  Sender::Terms terms_;
  std::array<uint8_t, kMostPorts> path_of_port_{};
  std::array<End, 2> ends_{End(*this, 0), End(*this, 1)};
  std::map<std::pair<size_t, size_t>, TokenBucket> icmp_;
  std::vector<std::function<void()>> in_flight_;
  std::vector<Instant> ended_;  // of the rounds
  Instant now_{};
  bool has_news_ = false;
};

}  // namespace tallymesh::probe
