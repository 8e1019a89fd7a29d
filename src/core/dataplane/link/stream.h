// A link's control stream: messages of any size, none lost while the session lasts, and in order.
#pragma once

#include <map>

#include "boundary/inbox.h"
#include "dataplane/link/datagram_buffer.h"

namespace tallymesh::link {

class Stream : public Inbox {
 public:
  // False if too much is waiting already.
  bool write(Bytes message);
  // The next chunk, of at most `most` bytes, would be under half full.
  bool is_running_dry(size_t most) const { return outgoing_.size() - sent_ < std::min(most, kStreamRoom) / 2; }
  bool has_unsent() const { return sent_ < outgoing_.size(); }
  size_t unsent() const { return outgoing_.size() - sent_; }
  // Appends the next chunk, of at most `most` bytes in all.
  void put_chunk(Buffer& out, size_t most);

  // False if the neighbour has broken the stream's rules or bounds.
  bool on_chunk(Bytes chunk);

  // Chunks that may be in flight.
  static constexpr uint32_t kWindow = 64;

 private:
  Buffer outgoing_;
  size_t sent_ = 0;
  uint32_t chunks_sent_ = 0;

  uint32_t chunks_taken_ = 0;
  std::map<uint32_t, Buffer> early_;
};

}  // namespace tallymesh::link
