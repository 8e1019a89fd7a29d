#include "dataplane/link/datagram_buffer.h"

#include <utility>

namespace tallymesh::link {

Buffer BufferPool::take(size_t content_bytes) {
  const size_t doublings = std::bit_width((content_bytes + kUsualOverhead - 1) / kSmallest);
  Buffer buffer;
  if (doublings < free_.size() && !free_[doublings].empty()) {
    buffer = std::move(free_[doublings].back());
    free_[doublings].pop_back();
    unneeded_[doublings] = std::min<uint32_t>(unneeded_[doublings], free_[doublings].size());
  }
  buffer.reserve(kSmallest << doublings);
  buffer.resize(wire::kHeaderSize);
  return buffer;
}

void BufferPool::move_to_larger(Buffer& buffer, size_t content_bytes) {
  Buffer larger = take(content_bytes);
  larger.assign(buffer.begin(), buffer.end());
  give(std::exchange(buffer, std::move(larger)));
}

void BufferPool::give(Buffer buffer) {
  // Of each size it keeps so many, or so much if that is more: 10 MiB in all.
  constexpr size_t kMostBuffers = 64;
  constexpr size_t kMostBytes = 512 << 10;
  if (buffer.capacity() < kSmallest) return;
  const size_t doublings = std::bit_width(buffer.capacity() / kSmallest) - 1;
  if (doublings >= free_.size()) return;
  std::vector<Buffer>& alike = free_[doublings];
  if (alike.size() < kMostBuffers || alike.size() * buffer.capacity() < kMostBytes) alike.push_back(std::move(buffer));
}

void BufferPool::trim() {
  for (size_t doublings = 0; doublings < free_.size(); ++doublings) {
    std::vector<Buffer>& alike = free_[doublings];
    alike.erase(alike.begin(), alike.begin() + unneeded_[doublings]);
    unneeded_[doublings] = alike.size();
  }
}

}  // namespace tallymesh::link
