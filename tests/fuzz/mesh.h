// Four real routers on a perfect wire, as cheap to start as they can be, since every input gets new ones.
//
//   a - h - b - c     h is hostile. A customer sends from a to c.
//    \_____/          This link is costlier.
#pragma once

#include <fmt/format.h>

#include <deque>

#include "operator/authority.h"
#include "router/router.h"

namespace tallymesh::fuzzing {

inline constexpr RouterId kA{0}, kHostile{1}, kB{2}, kC{3};
inline constexpr std::string_view kNames = "ahbc";

inline crypto::Secret seed_of(RouterId router) { return {static_cast<uint8_t>(1 + number(router))}; }

inline RouterConfig config_of(RouterId router) {
  const crypto::SecretKey operator_key(crypto::Secret{});
  const auto name = [](RouterId id) { return std::string(1, kNames[number(id)]); };
  CertificateTerms terms{.id = router,
                         .name = name(router),
                         .keys = crypto::SecretKey(seed_of(router)).public_keys(),
                         .prefixes = {fmt::format("10.0.{}.0/24", number(router))}};
  for (const auto& [one, other, cost] : {std::tuple{kA, kHostile, 1U}, {kHostile, kB, 1}, {kB, kC, 1}, {kA, kB, 9}}) {
    if (one == router) terms.links.push_back({other, name(other), cost});
    if (other == router) terms.links.push_back({one, name(one), cost});
  }
  return {operator_key.public_key(), seed_of(router), issue_certificate(terms, operator_key)};
}

class Mesh {
 public:
  struct Datagram {
    RouterId to;
    Buffer bytes;
  };

  struct Node : Host {
    void send(RouterId to, Bytes bytes) override { wire->push_back({to, Buffer(bytes.begin(), bytes.end())}); }
    void deliver(Bytes) override { ++delivered; }
    void store(uint64_t ticket, const std::string& key, const std::string& value) override {
      written = ticket;
      disk[key] = value;
      if (value.empty()) disk.erase(key);
    }
    void log(const pb::Event& event) override {
      if (event.event() == "excluded") exclusions.push_back(event);
    }

    std::deque<Datagram>* wire = nullptr;
    std::optional<Router> router;
    std::map<std::string, std::string> disk;
    std::optional<uint64_t> written;
    std::vector<pb::Event> exclusions;
    size_t delivered = 0;
  };

  explicit Mesh(Stage& hostile) {
    for (const RouterId router : {kA, kHostile, kB, kC}) boot(router, router == kHostile ? &hostile : nullptr);
  }

  Node& operator[](RouterId router) { return nodes_[number(router)]; }
  Instant now() const { return now_; }
  const Buffer& last_datagram() const { return last_datagram_; }

  void boot(RouterId router, Stage* stage = nullptr) {
    static const std::array configs{config_of(kA), config_of(kHostile), config_of(kB), config_of(kC)};
    Node& node = (*this)[router];
    node.wire = &wire_;
    node.written.reset();
    const Boot boot{{++boots_, 1}, now_, MeshTime(now_.uptime() + 1'700'000'000s), node.disk};
    node.router.emplace(configs[number(router)], boot, node, stage);
  }

  void step() {
    constexpr std::array<uint8_t, 28> kPacket{0x45, 0, 0,  28, 0, 0, 0, 0, 64, 17, 0, 0, 10, 0,
                                              0,    1, 10, 0,  3, 1, 0, 9, 0,  9,  0, 8, 0,  0};
    now_ += kPollPeriod;
    (*this)[kA].router->on_packet(now_, kPacket);
    for (Node& node : nodes_) {
      if (const auto ticket = std::exchange(node.written, std::nullopt)) node.router->on_stored(now_, *ticket);
      node.router->poll(now_);
      for (; !wire_.empty(); wire_.pop_front()) {
        (*this)[wire_.front().to].router->on_datagram(now_, wire_.front().bytes);
        if (wire_.front().to == kB) last_datagram_ = wire_.front().bytes;
      }
    }
  }

  void run(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) step();
  }

 private:
  Instant now_{1h};
  uint8_t boots_ = 0;
  std::deque<Datagram> wire_;
  Buffer last_datagram_;
  std::array<Node, 4> nodes_;
};

}  // namespace tallymesh::fuzzing
