#include "wire/datagram.h"

#include "base/invariant.h"
#include "wire/train.h"

namespace tallymesh::wire {
namespace {

constexpr uint8_t kContentMask = 3;
constexpr uint8_t kTail = 3;  // in place of Content::kFrames
constexpr uint8_t kProbe = 4;
constexpr uint8_t kTime = 8;
constexpr uint8_t kCovered = 16;
constexpr uint8_t kLagging = 32;
constexpr uint8_t kLag = 64;
constexpr uint8_t kCaughtUp = 128;
constexpr size_t kCounterSize = kHeaderSize - kAddressSize;
constexpr uint64_t kLatestTime = uint64_t{UINT32_MAX} * 1'000'000;  // the last epoch
constexpr int64_t kLargestLag = kLatestTime;
constexpr uint64_t kShiftFollows = uint64_t{1} << 63;

void read_time(Reader& reader, Footer& footer) {
  constexpr int64_t kLargestShift = UINT32_MAX;
  const auto word = reader.get<uint64_t>();
  footer.time = MeshTime(Duration(std::min(word & ~kShiftFollows, kLatestTime)));
  if (word & kShiftFollows) footer.shift = Shift(std::clamp(reader.get<int64_t>(), -kLargestShift, kLargestShift));
}

void put_time(Buffer& datagram, MeshTime time, Shift shift) {
  const uint64_t word = std::max<int64_t>(time.time_since_epoch().count(), 0);
  put(datagram, shift == 0s ? word : word | kShiftFollows);
  if (shift != 0s) put(datagram, shift.count());
}

std::optional<Ack> read_ack(Reader& reader, uint64_t expected) {
  Ack ack{widen(reader.get<uint32_t>(), expected), reader.get<uint8_t>() * 1ms};
  ack.sum = reader.get<uint32_t>();
  uint64_t previous = 0;
  while (!reader.rest().empty()) {
    if (reader.rest().size() == kReceivedSize && !ack.gaps.empty()) {
      ack.received = reader.get<uint16_t>();
      break;
    }
    const uint64_t distance = reader.get<uint16_t>();
    const uint64_t length = reader.get<uint16_t>();
    if (distance > ack.next || length > distance || ack.next - distance < previous) return std::nullopt;
    previous = ack.next - distance + length;
    ack.gaps.add(ack.next - distance, previous);
  }
  return reader.ok() ? std::optional(std::move(ack)) : std::nullopt;
}

Train read_train(Reader& reader) { return {reader.get<uint8_t>(), reader.get<uint16_t>(), reader.get<Tag>()}; }

void put_ack(Buffer& datagram, const Ack& ack) {
  put(datagram, static_cast<uint32_t>(ack.next));
  datagram.push_back(static_cast<uint8_t>(std::min<int64_t>(ack.held / 1ms, UINT8_MAX)));
  put(datagram, ack.sum);
  for (const auto& gap : ack.gaps) {
    put(datagram, static_cast<uint16_t>(ack.next - gap.from));
    put(datagram, static_cast<uint16_t>(gap.to - gap.from));
  }
  if (ack.received) put(datagram, *ack.received);
}

}  // namespace

std::optional<SealedDatagram> SealedDatagram::parse(Bytes datagram) {
  if (datagram.size() < kHeaderSize + 2 + kTagSize) return std::nullopt;
  SealedDatagram sealed;
  std::memcpy(&sealed.counter, &datagram[kAddressSize], kCounterSize);
  sealed.covered = datagram.first(datagram.size() - kTagSize);
  sealed.tag = datagram.last(kTagSize);
  const Bytes body = sealed.covered.subspan(kHeaderSize, sealed.covered.size() - kHeaderSize - 2);
  const size_t footer_size = load<uint16_t>(sealed.covered.last(2).data());
  if (footer_size > body.size()) return std::nullopt;
  sealed.content = body.first(body.size() - footer_size);
  sealed.footer = body.last(footer_size);
  return sealed;
}

std::optional<Footer> parse_footer(Bytes bytes, Expected expected) {
  Reader reader(bytes);
  const auto flags = reader.get<uint8_t>();
  Footer footer{static_cast<Content>(flags & kContentMask), (flags & kProbe) != 0};
  if (footer.content != Content::kNothing) {
    footer.number = widen(reader.get<uint32_t>(), expected.number);
    footer.base = footer.number - std::min<uint64_t>(footer.number, reader.get<uint16_t>());
  }
  if ((flags & kContentMask) == kTail) {
    footer.content = Content::kFrames;
    footer.train = read_train(reader);
    if (!is_possible(footer.train)) return std::nullopt;
  }
  if (flags & kCovered) footer.covered = widen(reader.get<uint32_t>(), expected.number);
  if (flags & kTime) read_time(reader, footer);
  if (flags & kLag) footer.lag = Duration(std::clamp(reader.get<int64_t>(), -kLargestLag, kLargestLag));
  footer.is_lagging = (flags & kLagging) != 0;
  footer.is_caught_up = (flags & kCaughtUp) != 0;
  if (reader.ok() && reader.rest().empty()) return footer;
  footer.ack = read_ack(reader, expected.ack);
  return footer.ack ? std::optional(std::move(footer)) : std::nullopt;
}

Train train_in(Bytes footer) {
  if (footer.size() < kTrainInFooter + kTrainSize || (footer[0] & kContentMask) != kTail) return {};
  Reader reader(footer.subspan(kTrainInFooter));
  return read_train(reader);
}

void finish_datagram(Buffer& datagram, RouterId sender, uint64_t counter, const Footer& footer, size_t header_at) {
  store(&datagram[header_at], DatagramType::kSealed);
  store(&datagram[header_at + 1], sender);
  std::memcpy(&datagram[header_at + kAddressSize], &counter, kCounterSize);
  const uint8_t content = footer.train.pieces > 0 ? kTail : static_cast<uint8_t>(footer.content);
  const size_t start = datagram.size();
  datagram.push_back(content | (footer.probe ? kProbe : 0) | (footer.time ? kTime : 0) | (footer.lag ? kLag : 0) |
                     (footer.covered ? kCovered : 0) | (footer.is_caught_up ? kCaughtUp : 0) |
                     (footer.is_lagging ? kLagging : 0));
  if (footer.content != Content::kNothing) {
    INVARIANT(footer.number - footer.base <= UINT16_MAX);  // cut short, it would have ACKs given for lost datagrams
    put(datagram, static_cast<uint32_t>(footer.number));
    put(datagram, static_cast<uint16_t>(footer.number - footer.base));
  }
  if (content == kTail) {
    put(datagram, footer.train.pieces);
    put(datagram, footer.train.piece_bytes);
    put(datagram, footer.train.digest);
  }
  if (footer.covered) put(datagram, static_cast<uint32_t>(*footer.covered));
  if (footer.time) put_time(datagram, *footer.time, footer.shift);
  if (footer.lag) put(datagram, footer.lag->count());
  if (footer.ack) put_ack(datagram, *footer.ack);
  put(datagram, static_cast<uint16_t>(datagram.size() - start));
}

}  // namespace tallymesh::wire
