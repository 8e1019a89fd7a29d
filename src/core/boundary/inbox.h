// What has come of a session's control stream, and has not been read: messages, each behind its length.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/limits.h"

namespace tallymesh::link {

// Of either direction of a stream.
inline constexpr size_t kMostWaitingBytes = 4 * limits::kLargestMessage;
// Bulk senders wait until less than this is unsent, so that a verdict never queues behind them.
inline constexpr size_t kStreamRoom = 8 << 10;

constexpr bool fits_stream(size_t message, size_t unsent) {
  return message <= limits::kLargestMessage && unsent <= kMostWaitingBytes;
}

// Drops what has been consumed, and the memory of a burst once it is over.
void compact(Buffer& buffer, size_t& consumed);

class Inbox {
 public:
  struct Heading {
    size_t size;
    Bytes start;  // two bytes, if it has as many
  };

  bool has_unread() const { return !incoming_.empty(); }
  // Of the next message, long before all of it has come.
  std::optional<Heading> next();
  // That message, once it is whole. Valid until the next call of anything here.
  std::optional<Bytes> read();
  // Drops that message, and keeps nothing of what is yet to come of it. There must be a heading.
  void skip();

  // Empties the other, unless a whole message waits here: so a flood still fills the session's own, and ends it.
  void take_from(Inbox& other);

 protected:
  void take(Bytes bytes);
  size_t unread() const { return incoming_.size() - read_; }

 private:
  Buffer incoming_;
  size_t read_ = 0;
  size_t to_skip_ = 0;
};

}  // namespace tallymesh::link
