// A link's control stream: messages of any size, none lost while the session lasts, and in order.
#pragma once

#include <map>

#include "dataplane/link/datagram_buffer.h"

namespace tallymesh::link {

class Stream {
 public:
  // False if too much is waiting already.
  bool write(Bytes message);
  // Bulk senders wait for this, so that a verdict never queues behind them.
  bool has_room() const { return outgoing_.size() - sent_ < kRoom; }
  // The next chunk, of at most `most` bytes, would be under half full.
  bool is_running_dry(size_t most) const { return outgoing_.size() - sent_ < std::min(most, kRoom) / 2; }
  bool has_unsent() const { return sent_ < outgoing_.size(); }
  size_t unsent() const { return outgoing_.size() - sent_; }
  // Appends the next chunk, of at most `most` bytes in all.
  void put_chunk(Buffer& out, size_t most);

  // False if the neighbour has broken the stream's rules or bounds.
  bool on_chunk(Bytes chunk);
  bool has_unread() const { return !incoming_.empty(); }
  struct Heading {
    size_t size;
    Bytes start;  // two bytes, if it has as many
  };
  // Of the next message, long before all of it has come.
  std::optional<Heading> next();
  // That message, once it is whole. Valid until the next call of anything here.
  std::optional<Bytes> read();
  // Drops that message, and keeps nothing of what is yet to come of it. There must be a heading.
  void skip();

  // Chunks that may be in flight.
  static constexpr uint32_t kWindow = 64;

 private:
  static constexpr size_t kRoom = 8 << 10;

  void take(Bytes bytes);

  Buffer outgoing_;
  size_t sent_ = 0;
  uint32_t chunks_sent_ = 0;

  Buffer incoming_;
  size_t read_ = 0;
  size_t to_skip_ = 0;
  uint32_t chunks_taken_ = 0;
  std::map<uint32_t, Buffer> early_;
};

}  // namespace tallymesh::link
