// Opens a session with one neighbour, and renews its keys. The keys come from Noise KK, which the lower id initiates.
//
// Noise alone would accept a replayed first message, and WireGuard's guard against that, a timestamp, needs a clock or
// a disk that can be trusted. So each end offers a cookie, and reads only a Noise message that comes with its own.
// A replay can draw a cheap answer, but no key exchange, and it never disturbs a session.
#pragma once

#include "control/neighbor/context.h"
#include "crypto/noise.h"

namespace tallymesh::link {

// Why there is no session, going by what last came in the neighbour's name. Anyone can send that, so it is only a hint.
enum class Obstacle : uint8_t { kSilence, kOtherVersion, kOtherOperator, kDeadKey, kWrongKey, kOtherSize, kUnanswered };
std::string_view describe(Obstacle obstacle);

class Handshake {
 public:
  using Transmit = std::function<void(const Buffer& datagram)>;

  Handshake(NeighborContext& context, RouterId neighbor, Transmit transmit);

  void poll();
  // Returns keys if the greeting completes a handshake.
  std::optional<SessionKeys> on_greeting(Bytes datagram);
  void on_other_version() { refuse(Reject::kWrongVersion, Obstacle::kOtherVersion); }
  void on_session_closed();

  bool knows_peer() const { return peer_.has_value(); }
  bool has_expired() const { return last_ && context_.clock.now() - last_->completed > limits::kKeyLifetime; }
  Obstacle obstacle() const;
  // Until then a poll does nothing, while the session lasts.
  Instant renewal_due() const { return last_ ? last_->completed + limits::kRekeyAfter : Instant{}; }

 private:
  struct Peer {
    std::string identity;
    uint32_t generation;
    crypto::ExchangeKey key;
    crypto::Secret shared;
  };
  struct Cookies {
    uint64_t mine;
    uint64_t theirs;
  };
  // What each end says inside its Noise message.
  struct Payload {
    BootId boot;
    uint64_t session;  // the one that it has open, or 0
  };
  struct Initiation {
    crypto::NoiseKK noise;
    Buffer message;
  };
  struct Completed {
    Cookies cookies;
    Buffer response;  // ours, to send again
    uint64_t session;
    Instant completed;
  };

  bool is_initiator() const { return context_.self.id() < neighbor_; }
  bool refuse(Reject reason, Obstacle obstacle);
  bool recognise(const pb::Signed& identity);
  std::optional<SessionKeys> answer(const Peer& peer, const pb::Greeting& greeting);
  void initiate(const Peer& peer, uint64_t echo);
  std::optional<SessionKeys> complete(const Peer& peer, const pb::Greeting& greeting);
  crypto::NoiseKK begin_noise(const Peer& peer) const;
  std::optional<Buffer> write(crypto::NoiseKK& noise);
  void begin_afresh();
  void greet(Cookies cookies, Bytes noise = {});

  NeighborContext& context_;
  RouterId neighbor_;
  Transmit transmit_;
  Instant next_greeting_{};
  std::optional<Completed> last_;  // while its session is open

  pb::Signed identity_;
  std::optional<Peer> peer_;
  uint64_t cookie_;  // for the next handshake
  std::optional<Initiation> initiation_;
  // Apart, since the first needs no key at all, the second a tape of the wire, and the third the neighbour's key.
  TokenBucket introductions_{50, 10};
  TokenBucket answers_{50, 10};
  TokenBucket exchanges_{10, 10};
  Duration pause_{};
  Obstacle obstacle_ = Obstacle::kSilence;
  Instant heard_{};
};

}  // namespace tallymesh::link
