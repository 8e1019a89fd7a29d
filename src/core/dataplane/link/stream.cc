#include "dataplane/link/stream.h"

namespace tallymesh::link {

bool Stream::write(Bytes message) {
  if (!fits_stream(message.size(), unsent())) return false;
  put_varint(outgoing_, message.size());
  append(outgoing_, message);
  return true;
}

void Stream::put_chunk(Buffer& out, size_t most) {
  const size_t size = std::min(outgoing_.size() - sent_, std::min(most, kStreamRoom) - sizeof chunks_sent_);
  put(out, chunks_sent_++);
  append(out, Bytes(outgoing_).subspan(sent_, size));
  sent_ += size;
  compact(outgoing_, sent_);
}

bool Stream::on_chunk(Bytes chunk) {
  Reader reader(chunk);
  const auto index = reader.get<uint32_t>();
  if (!reader.ok() || index - chunks_taken_ >= kWindow || chunk.size() > kStreamRoom) return false;
  if (index != chunks_taken_) return early_.try_emplace(index, reader.rest().begin(), reader.rest().end()).second;
  take(reader.rest());
  while (auto next = early_.extract(++chunks_taken_)) take(next.mapped());
  return unread() <= kMostWaitingBytes;
}

}  // namespace tallymesh::link
