#include "daemon/loop/working_memory.h"

#include <link.h>
#include <sys/mman.h>

#include <bit>

namespace tallymesh {
namespace {

// See journal/decisions/working-memory.md.
constexpr size_t kLeastMemory = 14 << 20;
constexpr size_t kMostMemory = 128 << 20;
constexpr size_t kBpsPerByte = 7;

constexpr size_t kPiecesPerPeg = 64;
constexpr size_t kHugePage = 2 << 20;
constexpr size_t kGrowth = 4 * kHugePage;  // of the heap, that is advised too but not touched
constexpr size_t kRegion = 32 << 20;       // in which mimalloc takes memory from the kernel
constexpr int kCollapse = 25;              // MADV_COLLAPSE, since Linux 6.1: also for pages that are in use already

// For the huge pages from the one that holds `first`. It is only advice, so a refusal is no fault.
void advise(uintptr_t first, size_t bytes, int advice) {
  ::madvise(std::bit_cast<void*>(first - first % kHugePage), bytes, advice);
}

// The code stays in the file's cache, so the routers of one host still share it.
int ask_for_huge_code(dl_phdr_info* program, size_t /*size*/, void* /*nothing*/) {
  for (const auto& part : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (part.p_type != PT_LOAD || (part.p_flags & PF_X) == 0) continue;
    for (const int advice : {MADV_HUGEPAGE, kCollapse}) advise(program->dlpi_addr + part.p_vaddr, part.p_memsz, advice);
  }
  return 1;  // the libraries, which follow, are too small
}

}  // namespace

size_t WorkingMemory::bytes_for(const wire::Certificate& certificate) {
  size_t bytes = kLeastMemory;
  for (const auto& link : certificate.links) bytes = std::min(bytes + link.capacity_bps / kBpsPerByte, kMostMemory);
  return bytes;
}

WorkingMemory::WorkingMemory(size_t bytes) {
  ::dl_iterate_phdr(ask_for_huge_code, nullptr);
  std::vector<std::unique_ptr<Piece>> pieces(bytes / sizeof(Piece));
  for (auto& piece : pieces) {
    piece = std::make_unique_for_overwrite<Piece>();
    // The allocator writes to a piece as it hands it out, so the advice must be a page ahead.
    advise(std::bit_cast<uintptr_t>(piece->data()) + kHugePage, kGrowth, MADV_HUGEPAGE);
    ::explicit_bzero(piece->data(), piece->size());
  }
  // Before those lie the allocator's own tables, and the first blocks of each size. No memory is used more.
  for (uintptr_t region = 0; const auto& piece : pieces) {
    const auto at = std::bit_cast<uintptr_t>(piece->data());
    if (region == at - at % kRegion) continue;
    region = at - at % kRegion;
    advise(region, at % kRegion + kHugePage, kCollapse);
  }
  for (; !pieces.empty(); pieces.resize(pieces.size() - std::min(pieces.size(), kPiecesPerPeg))) {
    pegs_.push_back(std::move(pieces.back()));
  }
}

}  // namespace tallymesh
