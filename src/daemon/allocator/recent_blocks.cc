// mimalloc hands out every other free block of a page before one that has just been freed, and it reads each block to
// find the next. A router that shares its core finds those cold, so each message would wait for memory several times.
// Here the loop's thread keeps its last few small blocks of each size, which are still in the cache. And wherever its
// heap grows beyond daemon/loop/working_memory.h, it asks for huge pages there too.
#include <dlfcn.h>
#include <mimalloc.h>
#include <sys/mman.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

namespace {

constexpr size_t kWord = 8;  // mimalloc rounds each size up to these
constexpr size_t kStep = 16;
constexpr size_t kLargest = 512;  // one of mimalloc's sizes
constexpr size_t kLeastGrowth =
    32 << 10;  // a heap grows by logs and kept packets, which come in blocks of this or more

class RecentBlocks {
 public:
  void learn_sizes() {
    for (size_t steps = 0; steps < shelf_for_.size(); ++steps) shelf_for_[steps] = mi_good_size(steps * kStep) / kStep;
    for (size_t words = 0; words < shelf_of_.size(); ++words) shelf_of_[words] = mi_good_size(words * kWord) / kStep;
  }

  void* take(size_t bytes) {
    const size_t steps = shelf_for_[(bytes + kStep - 1) / kStep];
    Shelf& shelf = shelves_[steps];
    return shelf.count > 0 ? shelf.blocks[--shelf.count] : mi_new(steps * kStep);
  }

  void give(void* block) { shelve(block, mi_usable_size(block) / kStep); }
  // To ask mimalloc for the size would read its tables, which are cold.
  void give(void* block, size_t bytes) {
    if (bytes > kLargest) return mi_free(block);
    bytes < kStep ? give(block) : shelve(block, shelf_of_[(bytes + kWord - 1) / kWord]);
  }

 private:
  void shelve(void* block, size_t steps) {
    if (!block || steps >= shelves_.size() || shelves_[steps].is_full()) return mi_free(block);
    shelves_[steps].blocks[shelves_[steps].count++] = block;
  }

  struct alignas(64) Shelf {
    bool is_full() const { return count == blocks.size(); }

    size_t count = 0;
    std::array<void*, 15> blocks{};
  };

  std::array<uint8_t, kLargest / kStep + 1> shelf_for_{};
  std::array<uint8_t, kLargest / kWord + 1> shelf_of_{};  // by the least that a block has, whoever made it
  std::array<Shelf, kLargest / kStep + 1> shelves_{};
};

// mimalloc takes memory from the kernel in regions, each for one thread.
class HugeRegions {
 public:
  void add_that_of(void* block) {
    const uintptr_t region = std::bit_cast<uintptr_t>(block) / kRegion;
    if (std::exchange(known_[region % known_.size()], region) == region) return;
    ::madvise(std::bit_cast<void*>(region * kRegion), kRegion, MADV_HUGEPAGE);  // a refusal is no fault
  }

 private:
  static constexpr size_t kRegion = 32 << 20;

  std::array<uintptr_t, 256> known_{};
};

constinit HugeRegions regions_of_the_loop;
constinit RecentBlocks of_the_loop;
constinit thread_local RecentBlocks* recent = nullptr;

// Whoever puts another malloc before mimalloc's, as to count its calls, sees every allocation.
[[gnu::constructor]] void keep_recent_blocks() {
  if (::dlsym(RTLD_DEFAULT, "malloc") != ::dlsym(RTLD_DEFAULT, "mi_malloc")) return;
  of_the_loop.learn_sizes();
  recent = &of_the_loop;
}

}  // namespace

void* operator new(size_t bytes) {
  if (recent && bytes <= kLargest) return recent->take(bytes);
  void* block = std::malloc(bytes);
  if (!block) throw std::bad_alloc();
  if (recent && bytes >= kLeastGrowth) regions_of_the_loop.add_that_of(block);
  return block;
}

// Its blocks come to the same delete. mimalloc's own would not follow a malloc that is put before it.
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(bytes); }

void operator delete(void* block, const std::nothrow_t& /*tag*/) noexcept { std::free(block); }
void operator delete(void* block) noexcept { recent ? recent->give(block) : std::free(block); }
void operator delete(void* block, size_t bytes) noexcept { recent ? recent->give(block, bytes) : std::free(block); }
