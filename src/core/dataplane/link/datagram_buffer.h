// A datagram's content, from when its first frame is queued until its ACK comes.
#pragma once

#include "base/codec.h"
#include "crypto/fast.h"
#include "wire/train.h"

namespace tallymesh::link {

// Whatever its own size of datagrams, a router carries what the usual size holds, and cuts it for each link. Not more,
// as anyone could then send frames that hold a thin link for longer than its dead time.
constexpr size_t largest_frame_taken(size_t accepted_datagram_bytes) {
  constexpr size_t kUsualDatagram = 1472;
  return wire::largest_frame(std::max(accepted_datagram_bytes, kUsualDatagram));
}

// Secret: see crypto::UniversalHash.
struct ContentHash {
  crypto::UniversalHash::Value value{};
  size_t bytes = 0;
};

// All that follows from reading a buffer's content.
struct Seal {
  wire::Tag digest{};  // of its pieces
  ContentHash tail;
  uint32_t checksum = 0;
};

struct DatagramBuffer {
  Buffer bytes;  // room for the header, then the content
  wire::Content content = wire::Content::kFrames;
  uint32_t packets = 0;
  uint32_t data_bytes = 0;  // customers'
  uint32_t control_bytes = 0;

  // From when it is first sent: see SessionTags::seal.
  wire::Train train{};
  uint32_t checksum = 0;
  bool is_lent = false;  // the host is reading its content, and has yet to give its seal
  uint32_t renewal = 0;  // whose keys it goes under
  ContentHash tail{};    // of what no piece holds

  // Of its packets, once a trace has asked: see HeaderSearch.
  mutable uint32_t printed_bytes = 0;
  mutable std::vector<uint32_t> prints{};

  void take(const Seal& seal) {
    train.digest = seal.digest, tail = seal.tail, checksum = seal.checksum, is_lent = false;
  }
  Bytes body() const { return Bytes(bytes).subspan(wire::kHeaderSize); }
  // The content of a plain datagram that is as large as this buffer's largest.
  size_t widest_content() const {
    return train.pieces > 0 ? train.piece_bytes + wire::kPieceOverhead - wire::kDatagramOverhead : body().size();
  }
  // A buffer that was given up has no bytes left, so no body() either.
  size_t wire_bytes() const { return wire::bytes_on_wire(bytes.size(), train) - wire::kHeaderSize; }
};

// Reuses buffers' memory, most recent first: that is the memory still in the cache. It is kept by powers of two, or
// every buffer would grow to the size of the longest train.
class BufferPool {
 public:
  // With room for the header filled, and capacity for that much content.
  Buffer take(size_t content_bytes = 0);
  // Gives it capacity for that much content in all.
  void grow(Buffer& buffer, size_t content_bytes) {
    if (content_bytes + kUsualOverhead > buffer.capacity()) move_to_larger(buffer, content_bytes);
  }
  void give(Buffer buffer);
  // That of a buffer which is lent is set aside, and stays as it is until all loans have ended.
  void give(DatagramBuffer& datagram) {
    datagram.is_lent ? lent_.push_back(std::move(datagram.bytes)) : give(std::move(datagram.bytes));
  }
  void on_loans_ended() { lent_.clear(); }
  // Frees what has not been needed since the last call, so that a burst does not cost memory for good.
  void trim();

 private:
  static constexpr size_t kUsualOverhead = 128;
  static constexpr size_t kSmallest = 512;

  void move_to_larger(Buffer& buffer, size_t content_bytes);

  std::array<std::vector<Buffer>, 8> free_;  // up to 64 KiB
  std::vector<Buffer> lent_;
  std::array<uint32_t, 8> unneeded_{};  // of each size, since trim()
};

}  // namespace tallymesh::link
