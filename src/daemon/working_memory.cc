#include "daemon/working_memory.h"

#include <sys/mman.h>

namespace tallymesh {
namespace {

// See journal/working-memory.md.
constexpr size_t kLeastMemory = 14 << 20;
constexpr size_t kMostMemory = 128 << 20;
constexpr size_t kBpsPerByte = 7;

constexpr size_t kPiecesPerPeg = 64;
constexpr size_t kHugePage = 2 << 20;

// It is only advice, so a refusal is no fault.
void ask_for_huge_page(uint8_t* inside) {
  ::madvise(inside - reinterpret_cast<uintptr_t>(inside) % kHugePage, kHugePage, MADV_HUGEPAGE);
}

}  // namespace

size_t WorkingMemory::bytes_for(const wire::Certificate& certificate) {
  size_t bytes = kLeastMemory;
  for (const auto& link : certificate.links) bytes = std::min(bytes + link.capacity_bps / kBpsPerByte, kMostMemory);
  return bytes;
}

WorkingMemory::WorkingMemory(size_t bytes) {
  std::vector<std::unique_ptr<Piece>> pieces(bytes / sizeof(Piece));
  for (auto& piece : pieces) {
    piece = std::make_unique_for_overwrite<Piece>();
    // The allocator writes to a piece as it hands it out, so the advice must be a page ahead.
    ask_for_huge_page(piece->data() + kHugePage);
    ::explicit_bzero(piece->data(), piece->size());
  }
  for (; !pieces.empty(); pieces.resize(pieces.size() - std::min(pieces.size(), kPiecesPerPeg))) {
    pegs_.push_back(std::move(pieces.back()));
  }
}

}  // namespace tallymesh
