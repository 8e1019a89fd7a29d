// The link layers of two neighbours, joined by a wire that the test works by hand.
#pragma once

#include <gmock/gmock.h>

#include "control/neighbor/neighbors.h"
#include "dataplane/link/links.h"
#include "operator/authority.h"

namespace tallymesh {

inline constexpr RouterId kUpstream{0};
inline constexpr RouterId kDownstream{1};

struct Who {
  RouterId id;
  uint32_t generation = 1;
  BootId boot{1};
  uint64_t capacity_bps = 0;
  crypto::Secret operator_seed{};
  bool host_seals_trains = false;
};

inline wire::Certificate certificate(Who who, const crypto::SecretKey& key, const crypto::SecretKey& operator_key) {
  CertificateTerms terms{.id = who.id, .name = "r" + std::to_string(number(who.id)), .keys = key.public_keys()};
  terms.links.push_back({who.id == kUpstream ? kDownstream : kUpstream, "other", 1, who.capacity_bps});
  pb::Certificate message = wire::peek<pb::Certificate>(issue_certificate(terms, operator_key)).value();
  message.set_generation(who.generation);
  return wire::Certificate::read(wire::certify(message, operator_key)).value();
}

inline wire::Self self_of(Who who) {
  const crypto::SecretKey operator_key(who.operator_seed);
  const crypto::SecretKey key(crypto::Secret{1, static_cast<uint8_t>(who.id), static_cast<uint8_t>(who.generation)});
  return {operator_key.public_key(), key, certificate(who, key, operator_key), who.boot};
}

inline Buffer frame_named(uint16_t name, wire::FrameKind kind = wire::FrameKind::kPacket) {
  Buffer frame{static_cast<uint8_t>(kind)};
  put(frame, name);
  return frame;
}

inline uint16_t name_of(Bytes frame) { return load<uint16_t>(&frame[1]); }

// The link layer of a router with one neighbour.
class End final : link::Listener, link::NeighborListener, boundary::LinkEvents {
 public:
  End(const Clock& clock, Who who)
      : self(self_of(who)),
        random_(crypto::Secret{2, static_cast<uint8_t>(who.id), static_cast<uint8_t>(who.generation),
                               static_cast<uint8_t>(who.boot)}),
        links(context_for(clock, who), *this),
        neighbors({self, clock, random_, counters, *this}, links) {}

  link::Link& link() const { return *links.all().front(); }
  link::Neighbor& neighbor() const { return *neighbors.all().front(); }
  void poll() const {
    neighbor().tend_handshake();
    link().poll();
  }
  void deliver_to(End& other) {
    for (const Buffer& datagram : std::exchange(sent, {})) other.links.on_datagram(datagram);
  }

  wire::Self self;
  Counters counters;
  std::vector<Buffer> sent;
  Bytes lent;                             // the content of the last train that was left to the host
  std::vector<link::SealedTrain> sealed;  // and not yet reported
  std::vector<bool> rebooted;             // for each session
  size_t bytes_taken = 0;
  std::vector<uint16_t> taken;  // the names of frames
  std::vector<uint16_t> given_up;
  bool is_news_late = false;  // of the link's state: it has yet to reach neighbor()

 private:
  void transmit(RouterId, Bytes datagram) override { sent.emplace_back(datagram.begin(), datagram.end()); }
  link::Context context_for(const Clock& clock, const Who& who) {
    link::Context context{self, clock, random_, counters, *this, 250ms, 1400, true};
    context.host_seals_trains = who.host_seals_trains;
    return context;
  }
  static Buffer written_in_parts(const link::UnsealedTrain& train) {
    Buffer beside(train.size() - train.content.size());
    std::vector<Bytes> parts;
    train.write(beside, &parts);
    Buffer all;
    for (const Bytes part : parts) append(all, part);
    return all;
  }
  void transmit_unsealed(const link::UnsealedTrain& train) override {
    Buffer all(train.size());
    sealed.push_back(train.write(all));
    EXPECT_EQ(written_in_parts(train), all);
    lent = train.content;
    for (Reader reader(all); !reader.rest().empty();)
      append(sent.emplace_back(), reader.take(std::min(train.piece_size(), reader.rest().size())));
  }
  void on_frame(RouterId, Bytes frame, const wire::FrameMetadata&) override {
    bytes_taken += frame.size();
    taken.push_back(name_of(frame));
  }
  void on_overflow(Bytes, const wire::FrameMetadata&) override {}
  void on_given_up(Bytes frame, const wire::FrameMetadata&) override { given_up.push_back(name_of(frame)); }
  void on_met_again(RouterId) override { is_met_again_ = true; }
  void on_session_opened(RouterId) override { rebooted.push_back(std::exchange(is_met_again_, false)); }
  void pass_on(const auto& event) { static_cast<boundary::LinkEvents&>(neighbors).on(event); }
  void on(const boundary::HandshakeMessage& event) override { pass_on(event); }
  void on(const boundary::OtherVersion& event) override { pass_on(event); }
  void on(const boundary::LinkChanged& event) override { is_news_late ? void() : pass_on(event); }
  void on(const boundary::RolledBack& event) override { pass_on(event); }
  void on(const boundary::CapacityChanged& event) override { pass_on(event); }
  void on(const boundary::CircuitChanged& event) override { pass_on(event); }
  bool is_dead_key(RouterId, uint32_t) const override { return false; }

  crypto::Random random_;
  bool is_met_again_ = false;

 public:
  link::Links links;
  link::Neighbors neighbors;
};

class TwoEnds : public testing::Test {
 protected:
  void exchange(End& downstream, int rounds = 20, Duration pause = 20ms) {
    for (int round = 0; round < rounds; ++round) {
      clock_.advance(clock_.now() + pause);
      for (End* end : {&upstream_, &downstream}) end->poll();
      upstream_.deliver_to(downstream);
      downstream.deliver_to(upstream_);
    }
  }

  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  End upstream_{clock_, {kUpstream}};
};

}  // namespace tallymesh
