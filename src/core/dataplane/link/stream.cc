#include "dataplane/link/stream.h"

#include "base/invariant.h"
#include "base/limits.h"

namespace tallymesh::link {
namespace {

constexpr size_t kMostWaiting = 4 * limits::kLargestMessage;

// Drops what has been consumed, and the memory of a burst once it is over.
void compact(Buffer& buffer, size_t& consumed) {
  if (consumed < buffer.size() / 2) return;
  buffer.erase(buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(std::exchange(consumed, 0)));
  if (buffer.empty() && buffer.capacity() > 4096) buffer = Buffer();
}

}  // namespace

bool Stream::write(Bytes message) {
  if (message.size() > limits::kLargestMessage || outgoing_.size() - sent_ > kMostWaiting) return false;
  put_varint(outgoing_, message.size());
  append(outgoing_, message);
  return true;
}

void Stream::put_chunk(Buffer& out, size_t most) {
  const size_t size = std::min(outgoing_.size() - sent_, std::min(most, kRoom) - sizeof chunks_sent_);
  put(out, chunks_sent_++);
  append(out, Bytes(outgoing_).subspan(sent_, size));
  sent_ += size;
  compact(outgoing_, sent_);
}

bool Stream::on_chunk(Bytes chunk) {
  Reader reader(chunk);
  const auto index = reader.get<uint32_t>();
  if (!reader.ok() || index - chunks_taken_ >= kWindow || chunk.size() > kRoom) return false;
  if (index != chunks_taken_) return early_.try_emplace(index, reader.rest().begin(), reader.rest().end()).second;
  compact(incoming_, read_);
  take(reader.rest());
  while (auto next = early_.extract(++chunks_taken_)) take(next.mapped());
  return incoming_.size() - read_ <= kMostWaiting;
}

void Stream::take(Bytes bytes) {
  const size_t skipped = std::min(to_skip_, bytes.size());
  to_skip_ -= skipped;
  append(incoming_, bytes.subspan(skipped));
}

std::optional<Stream::Heading> Stream::next() {
  INVARIANT(to_skip_ == 0 || read_ == incoming_.size());
  if (read_ == incoming_.size()) compact(incoming_, read_);
  Reader reader(Bytes(incoming_).subspan(read_));
  const size_t size = reader.varint();
  const Heading heading{size, reader.take(std::min<size_t>(size, 2))};
  return reader.ok() ? std::optional(heading) : std::nullopt;
}

void Stream::skip() {
  Reader reader(Bytes(incoming_).subspan(read_));
  const size_t size = reader.varint();
  to_skip_ = size - reader.take(std::min(size, reader.rest().size())).size();
  read_ = incoming_.size() - reader.rest().size();
}

std::optional<Bytes> Stream::read() {
  Reader reader(Bytes(incoming_).subspan(read_));
  const Bytes message = reader.take(reader.varint());
  if (!reader.ok()) return std::nullopt;
  read_ = incoming_.size() - reader.rest().size();
  return message;
}

}  // namespace tallymesh::link
