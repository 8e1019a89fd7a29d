#include "boundary/inbox.h"

#include "base/invariant.h"

namespace tallymesh::link {

void compact(Buffer& buffer, size_t& consumed) {
  if (consumed < buffer.size() / 2) return;
  buffer.erase(buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(std::exchange(consumed, 0)));
  if (buffer.empty() && buffer.capacity() > 4096) buffer = Buffer();
}

void Inbox::take(Bytes bytes) {
  compact(incoming_, read_);
  const size_t skipped = std::min(to_skip_, bytes.size());
  to_skip_ -= skipped;
  append(incoming_, bytes.subspan(skipped));
}

void Inbox::take_from(Inbox& other) {
  constexpr size_t kLongestLength = 10;
  if (unread() >= limits::kLargestMessage + kLongestLength) return;
  take(other.incoming_);
  other.incoming_ = Buffer();
}

std::optional<Inbox::Heading> Inbox::next() {
  INVARIANT(to_skip_ == 0 || read_ == incoming_.size());
  if (read_ == incoming_.size()) compact(incoming_, read_);
  Reader reader(Bytes(incoming_).subspan(read_));
  const size_t size = reader.varint();
  const Heading heading{size, reader.take(std::min<size_t>(size, 2))};
  return reader.ok() ? std::optional(heading) : std::nullopt;
}

void Inbox::skip() {
  Reader reader(Bytes(incoming_).subspan(read_));
  const size_t size = reader.varint();
  to_skip_ = size - reader.take(std::min(size, reader.rest().size())).size();
  read_ = incoming_.size() - reader.rest().size();
}

std::optional<Bytes> Inbox::read() {
  Reader reader(Bytes(incoming_).subspan(read_));
  const Bytes message = reader.take(reader.varint());
  if (!reader.ok()) return std::nullopt;
  read_ = incoming_.size() - reader.rest().size();
  return message;
}

}  // namespace tallymesh::link
