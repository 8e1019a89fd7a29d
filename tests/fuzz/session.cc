// A link's session with a neighbour that holds the key, and sends any numbers, ACKs, clocks and chunks it likes.
// A Stage sits above all that, so hostile_neighbor.cc cannot reach it.
#include "dataplane/link/session.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz.h"
#include "idle_listener.h"

namespace tallymesh {
namespace {

constexpr size_t kDatagramBytes = 600;

class Victim final : fuzzing::IdleListener {
 public:
  explicit Victim(Bytes script) : script_(script.data(), script.size()) { context_.batch = 20ms; }

  void play() {
    while (script_.remaining_bytes() > 0) {
      const auto moves = script_.ConsumeIntegral<uint8_t>();
      if (moves & 1) session_.on_datagram(forge());
      if (moves % 16 == 8) forge_train();
      if (moves & 2) session_.push({static_cast<RouterId>(moves % 3), script_.ConsumeBool()}, filler(), 100);
      if (moves & 4) session_.stream().write(filler());
      clock_.advance(clock_.now() + (moves >> 3) * 1ms);
      if (session_.stream().next() && script_.ConsumeBool()) session_.stream().skip();
      while (const auto message = session_.stream().read()) touch(*message);
      session_.clock_reading();
      if (!session_.poll().empty()) break;
    }
    session_.abandon();
  }

 private:
  Buffer filler() { return Buffer(1 + 2 * script_.ConsumeIntegral<uint8_t>()); }

  // Mostly near the numbers in use, where the interesting mistakes are.
  uint64_t number() {
    return script_.ConsumeBool() ? script_.ConsumeIntegral<uint8_t>() : script_.ConsumeIntegral<uint32_t>();
  }

  wire::Footer footer() {
    wire::Footer footer{static_cast<wire::Content>(script_.ConsumeIntegralInRange(0, 2)), script_.ConsumeBool(),
                        number()};
    footer.base = footer.number - static_cast<uint16_t>(number());
    if (script_.ConsumeBool()) footer.covered = number();
    if (script_.ConsumeBool()) footer.lag = Duration(script_.ConsumeIntegral<int64_t>());
    if (script_.ConsumeBool()) footer.time = MeshTime(Duration(script_.ConsumeIntegral<int64_t>()));
    footer.ack = wire::Ack{number(), script_.ConsumeIntegral<uint8_t>() * 1ms};
    for (uint64_t from = 0; script_.ConsumeBool();) {
      const uint64_t start = from + script_.ConsumeIntegral<uint8_t>();
      from = start + 1 + script_.ConsumeIntegral<uint8_t>();
      footer.ack->gaps.add(start, from);
    }
    return footer;
  }

  Buffer forge() {
    Buffer datagram(wire::kHeaderSize);
    append(datagram, script_.ConsumeBytes<uint8_t>(script_.ConsumeIntegralInRange(0, 40)));
    const uint64_t counter = number();
    return seal(std::move(datagram), counter, footer());
  }

  Buffer seal(Buffer datagram, uint64_t counter, const wire::Footer& footer) const {
    const link::ContentHash hash = key_.hash(Bytes(datagram).subspan(wire::kHeaderSize));
    wire::finish_datagram(datagram, RouterId{1}, counter, footer);
    append(datagram, key_.tag(datagram, hash));
    return datagram;
  }

  // Any of its pieces and tails, in any order.
  void forge_train() {
    wire::Footer tail{.content = wire::Content::kFrames, .number = script_.ConsumeIntegral<uint16_t>()};
    tail.train = {script_.ConsumeIntegralInRange<uint8_t>(0, 65), script_.ConsumeIntegralInRange<uint16_t>(0, 600)};
    Buffer content = script_.ConsumeBytes<uint8_t>(8);
    content.resize(tail.train.bytes());
    tail.train.digest = key_.digest(content);
    for (int left = script_.ConsumeIntegralInRange(0, 6); left > 0; --left) {
      const auto index = script_.ConsumeIntegralInRange<uint8_t>(0, tail.train.pieces);
      session_.on_datagram(index < tail.train.pieces
                               ? piece_of(tail, content, index)
                               : seal(Buffer(wire::kHeaderSize + filler().size()), ++counter_, tail));
    }
  }

  Buffer piece_of(const wire::Footer& tail, Bytes content, uint8_t index) {
    const size_t step = tail.train.piece_bytes;
    wire::Piece piece{tail.number, tail.train.pieces, index, script_.ConsumeIntegral<uint8_t>(),
                      content.subspan(index * step, step)};
    piece.ticket = tags_.ticket(piece);
    Buffer datagram(wire::kHeaderSize);
    append(datagram, piece.bytes);
    datagram.resize(step + wire::kPieceOverhead);
    wire::finish_piece(datagram, RouterId{1}, piece);
    return datagram;
  }

  void transmit(RouterId, Bytes datagram) override {
    require(datagram.size() <= kDatagramBytes, "no datagram is too large for the link");
  }

  static inline const wire::Self self_{{}, crypto::SecretKey(crypto::Secret{}), {}};
  static constexpr wire::Certificate::Link kLink{RouterId{1}, 1, 1'000'000};

  FuzzedDataProvider script_;
  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  crypto::Random random_{crypto::Secret{}};
  link::TagKeys key_{crypto::Secret{}};
  link::SessionTags tags_{link::SessionKeys{}};
  uint64_t counter_ = 0;  // of tails
  Counters counters_;
  link::Context context_{self_, clock_, random_, counters_, *this, 250ms, kDatagramBytes, true};
  link::Health health_{kLink.capacity_bps};
  link::Session session_{context_, kLink, link::SessionKeys{}, health_};
};

}  // namespace

void fuzz(Bytes input) { Victim(input).play(); }

}  // namespace tallymesh
