// mimalloc hands out every other free block of a page before one that has just been freed, and it reads each block to
// find the next. A router that shares its core finds those cold, so each message would wait for memory several times.
// Here the loop's thread keeps its last few small blocks of each size, which are still in the cache.
#include <dlfcn.h>
#include <mimalloc.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace {

constexpr size_t kStep = 16;
constexpr size_t kLargest = 512;  // one of mimalloc's sizes

class RecentBlocks {
 public:
  void learn_sizes() {
    for (size_t steps = 0; steps < shelf_for_.size(); ++steps) shelf_for_[steps] = mi_good_size(steps * kStep) / kStep;
  }

  void* take(size_t bytes) {
    const size_t steps = shelf_for_[(bytes + kStep - 1) / kStep];
    Shelf& shelf = shelves_[steps];
    return shelf.count > 0 ? shelf.blocks[--shelf.count] : mi_new(steps * kStep);
  }

  void give(void* block) {
    const size_t steps = mi_usable_size(block) / kStep;
    if (!block || steps >= shelves_.size() || shelves_[steps].is_full()) return mi_free(block);
    shelves_[steps].blocks[shelves_[steps].count++] = block;
  }

 private:
  struct alignas(64) Shelf {
    bool is_full() const { return count == blocks.size(); }

    size_t count = 0;
    std::array<void*, 15> blocks{};
  };

  std::array<uint8_t, kLargest / kStep + 1> shelf_for_{};
  std::array<Shelf, kLargest / kStep + 1> shelves_{};
};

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
  return block ? block : throw std::bad_alloc();
}

// Its blocks come to the same delete. mimalloc's own would not follow a malloc that is put before it.
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(bytes); }

void operator delete(void* block, const std::nothrow_t& /*tag*/) noexcept { std::free(block); }
void operator delete(void* block) noexcept { recent ? recent->give(block) : std::free(block); }
void operator delete(void* block, size_t /*bytes*/) noexcept { ::operator delete(block); }
