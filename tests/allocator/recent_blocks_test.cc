// This program has the routers' operator new, which no sanitizer ever sees: those bring an allocator of their own.
#include <gtest/gtest.h>
#include <mimalloc.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <random>
#include <set>
#include <span>
#include <thread>
#include <utility>

void operator delete(void* block, size_t bytes) noexcept;  // Clang 14 does not declare it

namespace tallymesh {
namespace {

constexpr size_t kBeyondTheShelves = 700;  // bytes
constexpr size_t kMoreThanAShelf = 40;     // blocks

// Through pointers, or the compiler would leave out a new that is only deleted.
void* (*volatile take)(size_t) = ::operator new;
void (*volatile give)(void*) = ::operator delete;
void (*volatile give_sized)(void*, size_t) = ::operator delete;

TEST(ARecentBlock, IsTheNextToBeHandedOut) {
  void* first = take(100);
  void* second = take(100);
  give(second);
  give(first);
  const std::pair again{take(100), take(100)};
  EXPECT_EQ(again, std::pair(first, second));
  give(again.first);
  give(again.second);
}

TEST(ARecentBlock, IsLargeEnoughAlignedAndHandedOutOnceWhicheverNewMadeIt) {
  for (size_t bytes = 0; bytes < kBeyondTheShelves; ++bytes) give(::operator new(bytes, std::nothrow));
  give(nullptr);
  std::set<void*> blocks;
  for (size_t bytes = kBeyondTheShelves; bytes-- > 0;) {
    for (size_t count = 0; count < kMoreThanAShelf; ++count) {
      void* block = take(bytes);
      ASSERT_TRUE(block && blocks.insert(block).second) << bytes;
      ASSERT_GE(mi_usable_size(block), bytes);
      ASSERT_EQ(reinterpret_cast<uintptr_t>(block) % (bytes < 16 ? 8 : 16), 0) << bytes;
    }
  }
  for (void* block : blocks) give(block);
}

TEST(ARecentBlock, ThatWasDeletedWithItsSizeIsLargeEnoughForItsNextUse) {
  for (size_t freed = 0; freed < kBeyondTheShelves; ++freed) {
    for (size_t wanted = freed; wanted < freed + 80; ++wanted) {
      give_sized(wanted % 2 == 0 ? take(freed) : ::operator new(freed, std::nothrow), freed);
      void* block = take(wanted);
      ASSERT_GE(mi_usable_size(block), wanted) << freed;
      mi_free(block);
    }
  }
  give_sized(nullptr, 100);
}

TEST(ABlockThatCannotBeHad, ThrowsOrIsNull) {
  const volatile size_t too_many = SIZE_MAX / 2 + 1;
  EXPECT_THROW(take(too_many), std::bad_alloc);
  EXPECT_EQ(::operator new(too_many, std::nothrow), nullptr);
}

// Each block is filled with one byte, so one that had two owners at once would show.
class SharedBlocks {
 public:
  ~SharedBlocks() {
    for (const Block& block : blocks_) give(block.bytes.data());
  }

  void churn(unsigned seed) {
    std::minstd_rand random(seed);
    for (int turn = 0; turn < 20'000; ++turn) {
      const size_t size = random() % kBeyondTheShelves;
      const Block fresh{{static_cast<uint8_t*>(take(size)), size}, static_cast<uint8_t>(random())};
      std::ranges::fill(fresh.bytes, fresh.filling);
      const Block old = exchange(random() % blocks_.size(), fresh);
      ASSERT_EQ(std::ranges::count(old.bytes, old.filling), std::ssize(old.bytes));
      give(old.bytes.data());
    }
  }

 private:
  struct Block {
    std::span<uint8_t> bytes;
    uint8_t filling = 0;
  };

  Block exchange(size_t place, Block fresh) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(blocks_[place], fresh);
  }

  std::mutex mutex_;
  std::array<Block, 500> blocks_;
};

TEST(Threads, MayFreeEachOthersBlocksAlsoAfterTheirMakersHaveEnded) {
  SharedBlocks blocks;
  for (unsigned crew = 0; crew < 10; ++crew) {
    std::vector<std::jthread> threads;
    for (const unsigned thread : {1, 2, 3}) threads.emplace_back([&, thread] { blocks.churn(4 * crew + thread); });
    blocks.churn(4 * crew + 4);
  }
}

}  // namespace
}  // namespace tallymesh
