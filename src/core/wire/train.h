// Content that is too large for the wire crosses it as a train: equal pieces, and then a sealed datagram, the tail,
// with the rest. So a busy link pays for one number and one ACK in up to 64 KB, and the kernel takes all of it as
// one (UDP GSO and GRO), whatever the sizes of the packets inside.
//
//   piece:  0x93 | sender (2) | number (4) | pieces (1) | index (1) | bytes | attempt (1) | ticket (6)
//
// The ticket authenticates all but the bytes, so only the neighbour can make a router keep a piece. The bytes are
// authenticated all together, by the digest in the tail's footer.
#pragma once

#include "wire/datagram.h"

namespace tallymesh::wire {

inline constexpr size_t kTicketSize = 6;
inline constexpr size_t kPieceTrailerSize = 1 + kTicketSize;
inline constexpr size_t kPieceOverhead = kHeaderSize + kPieceTrailerSize;

// The kernel's bounds on what it sends as one, tail included.
inline constexpr size_t kTrainDatagrams = 64;
inline constexpr size_t kTrainBytes = 65000;

// A tail may be no larger than a piece, so it holds this much less. That leaves its footer room for four gaps.
inline constexpr size_t kTailExtra =
    kDatagramOverhead + kTrainSize + kCoveredSize + kTimesSize + kAckSize + 4 * kGapSize - kPieceOverhead;

constexpr size_t longest_train(size_t datagram_bytes) {
  return std::clamp<size_t>(kTrainBytes / datagram_bytes, 1, kTrainDatagrams);
}

// The most content that so many datagrams carry under one number.
constexpr size_t content_of(size_t datagrams, size_t datagram_bytes) {
  return datagrams > 1 ? datagrams * (datagram_bytes - kPieceOverhead) - kTailExtra
                       : datagram_bytes - kDatagramOverhead;
}

// As few pieces as will do, and none if the content fits one datagram. The digest is left empty.
constexpr Train train_for(size_t content_bytes, size_t datagram_bytes) {
  if (content_bytes <= content_of(1, datagram_bytes)) return {};
  const size_t pieces = (content_bytes + kTailExtra - 1) / (datagram_bytes - kPieceOverhead);
  return {static_cast<uint8_t>(pieces), static_cast<uint16_t>((content_bytes + kTailExtra + pieces) / (pieces + 1))};
}

// With the shortest footer.
constexpr size_t bytes_on_wire(size_t content_bytes, const Train& train) {
  return content_bytes + kDatagramOverhead + kUnderlayOverhead + train.pieces * (kPieceOverhead + kUnderlayOverhead);
}

constexpr bool is_possible(const Train& train) {
  return train.bytes() > 0 && train.pieces < kTrainDatagrams && train.bytes() < kTrainBytes;
}

struct Piece {
  uint64_t number = 0;
  uint8_t pieces = 0;
  uint8_t index = 0;
  uint8_t attempt = 1;  // of sending this number. It stays at 255
  Bytes bytes;
  uint64_t ticket = 0;

  Train train() const { return {pieces, static_cast<uint16_t>(bytes.size())}; }
  // The number is widened to the value nearest to the expected one.
  static std::optional<Piece> parse(Bytes datagram, uint64_t expected);
};

using Datagrams = std::span<const Bytes>;

// All pieces of one train in order and a sealed datagram of their sender, if that is how these begin. Else the first
// datagram alone.
Datagrams first_train(Datagrams datagrams);

// Fills in both ends of `datagram`, which has the piece's bytes between them.
void finish_piece(std::span<uint8_t> datagram, RouterId sender, const Piece& piece);

}  // namespace tallymesh::wire
