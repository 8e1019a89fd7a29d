// Whole routers that a test can boot, roll back and tap by hand.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "operator/authority.h"
#include "router/router.h"
#include "scenario/resuming.h"

namespace tallymesh {

// Three correct routers in a row, on a perfect wire. A router is a function of its inputs, so a new one that is given
// the first of them again is a snapshot.
class Row {
 public:
  static constexpr MeshTime kDawn{1'700'000'000s};

  struct Node : Host {
    void send(RouterId to, Bytes bytes) override {
      if (wire) wire->emplace_back(to, Buffer(bytes.begin(), bytes.end()));
    }
    void deliver(Bytes) override { ++delivered; }
    void store(uint64_t ticket, const std::string& key, const std::string& value) override {
      written = ticket;
      disk[key] = value;
      ++writes[key];
    }
    void mark_store() override { has_mark = true; }
    void erase_mark() override { has_mark = false; }
    void on_copy_channel_opened(RouterId) override { ++copy_channels; }
    void on_copy_message(RouterId, Bytes message) override { copy_messages.emplace_back(as_text(message)); }
    void log(const pb::Event& event) override {
      if (event.event() == "stalled") stalls.push_back(event.detail());
      if (event.event() == "alarm") alarms.push_back(event.detail());
      if (event.event() == "excluded" && (event.verdict() == "accused" || event.verdict() == "convicted"))
        blame.push_back(event.id());
    }
    void give(const std::function<void(Router&)>& input) { inputs.emplace_back(input)(*router); }

    std::deque<std::pair<RouterId, Buffer>>* wire = nullptr;
    std::optional<Router> router;
    std::vector<std::function<void(Router&)>> inputs;
    std::optional<uint64_t> written;
    std::vector<std::string> blame;
    std::vector<std::string> alarms;
    std::vector<std::string> stalls;
    std::vector<std::string> copy_messages;
    size_t copy_channels = 0;
    size_t delivered = 0;
    bool has_mark = false;
    std::map<std::string, size_t> writes;
    std::map<std::string, std::string> disk;  // a boot has only what is put into `start`
    bool is_paused = false;                   // and what is sent to it is lost
    Duration unseen{};                        // by its clock
    // For its next boot.
    Stage* stage = nullptr;
    std::function<void(CertificateTerms&)> amend;
    Boot start{{0, 1}, Instant(1h), kDawn};
  };

  explicit Row(Stage* in_the_middle = nullptr) {
    nodes[1].stage = in_the_middle;
    for (uint16_t id = 0; id < 3; ++id) {
      nodes[id].start.seed[0] = id;
      boot(id, 0);
    }
  }

  static crypto::Secret key_seed(uint16_t id) { return {static_cast<uint8_t>(1 + id)}; }
  Instant now() const { return now_; }

  // With an empty disk, and a wall clock that is so far ahead.
  void restart(uint16_t id, Duration ahead = 0s) {
    Boot& start = nodes[id].start;
    ++start.seed[1];
    start.now = now_;
    start.wall_clock = kDawn + (now_ - Instant(1h)) + ahead;
    boot(id, 0);
  }

  // With the first `inputs` of its earlier life.
  void boot(uint16_t id, size_t inputs) {
    const crypto::SecretKey operator_key(crypto::Secret{});
    const crypto::Secret seed = key_seed(id);
    CertificateTerms terms{.id = RouterId{id},
                           .name = std::string(1, 'a' + id),
                           .keys = crypto::SecretKey(seed).public_keys(),
                           .prefixes = {"10.0." + std::to_string(id) + ".0/24"}};
    for (const int other : {id - 1, id + 1}) {
      if (other >= 0 && other < 3)
        terms.links.push_back({static_cast<RouterId>(other), std::string(1, 'a' + other), 1});
    }
    Node& node = nodes[id];
    if (node.amend) node.amend(terms);
    node.wire = nullptr;
    RouterConfig config{operator_key.public_key(), seed, issue_certificate(terms, operator_key)};
    config.requires_ntp = false;  // no clock here is synchronised
    node.router.emplace(config, node.start, node, node.stage);
    node.inputs.resize(inputs);
    for (const auto& input : node.inputs) input(*node.router);
    node.written.reset();
    node.wire = &wire_;
  }

  void run(Duration time) {
    static constexpr std::array<uint8_t, 28> kPacket{0x45, 0, 0,  28, 0, 0, 0, 0, 64, 17, 0, 0, 10, 0,
                                                     0,    1, 10, 0,  2, 1, 0, 9, 0,  9,  0, 8, 0,  0};
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kPollPeriod;
      if (has_operator) resume_if_all_wait();
      if (has_traffic)
        nodes[0].give([now = now_ - nodes[0].unseen](Router& router) { router.on_packet(now, kPacket); });
      for (Node& node : nodes) {
        if (node.is_paused) continue;
        const Instant now = now_ - node.unseen;
        if (const auto ticket = std::exchange(node.written, std::nullopt))
          node.give([=](Router& router) { router.on_stored(now, *ticket); });
        node.give([=](Router& router) { router.poll(now); });
        for (; !wire_.empty(); wire_.pop_front()) {
          const Buffer bytes = wire_.front().second;
          if (number(wire_.front().first) >= nodes.size()) continue;  // certified, but not installed
          if (is_lost && is_lost(wire_.front().first, bytes)) continue;
          Node& to = nodes[number(wire_.front().first)];
          if (!to.is_paused)
            to.give([bytes, now = now_ - to.unseen](Router& router) { router.on_datagram(now, bytes); });
        }
      }
    }
  }

  std::array<Node, 3> nodes;
  bool has_traffic = true;
  bool has_operator = true;  // who runs `tally resume` once all three have started without a history
  std::function<bool(RouterId to, Bytes datagram)> is_lost;

 private:
  void resume_if_all_wait() {
    const auto waits_with_cause = [](Node& node) {
      return !node.is_paused && !node.start.is_whole && node.router->needs_resume();
    };
    if (std::ranges::all_of(nodes, waits_with_cause))
      nodes[0].give([](Router& router) { scenario::resume_if_due(router, 3, 0, /*may_begin_history=*/true); });
  }

  Instant now_{1h};
  std::deque<std::pair<RouterId, Buffer>> wire_;
};

}  // namespace tallymesh
