// One planted error of each kind, which the preset asan must report. Its options in cmake/toolchain.cmake and
// scripts/gate/job are chosen for speed, and must hide none.
#include <gtest/gtest.h>

#include <array>
#include <climits>
#include <cstring>
#include <memory>
#include <vector>

namespace tallymesh {
namespace {

// A value that the optimiser cannot know, and a use that it cannot remove.
template <typename T>
T opaque(T value) {
  const volatile T copy = value;
  return copy;
}

constexpr const char* kUndefined = "AddressSanitizer: ILL|runtime error";

TEST(APlantedError, OnTheHeapIsReported) {
  EXPECT_DEATH(opaque(std::vector<int>(opaque(4))[opaque(4)]), "heap-buffer-overflow");
  EXPECT_DEATH(opaque(*[] { return opaque(std::make_unique<int>().get()); }()), "heap-use-after-free");
  std::vector<char> from(opaque(8));
  std::vector<char> to(opaque(9));
  EXPECT_DEATH(opaque(std::memcpy(to.data(), from.data(), to.size())), "heap-buffer-overflow");
}

int after_its_scope() {
  const volatile int* escaped = nullptr;
  {
    const volatile int local = 1;
    escaped = &local;
  }
  return *escaped;
}

TEST(APlantedError, OnTheStackIsReported) {
  EXPECT_DEATH(opaque(std::array<int, 4>{opaque(1)}.data()[opaque(4)]), "stack-buffer-overflow");
  EXPECT_DEATH(opaque(after_its_scope()), "stack-use-after-scope");
}

TEST(APlantedError, InAGlobalIsReported) {
  static std::array<int, 4> global{};
  EXPECT_DEATH(opaque(opaque(global.data())[4]), "global-buffer-overflow");
}

// Several, as a stale copy of a pointer may keep one alive.
void leak_and_exit() {
  for (int i = 0; i < 100; ++i) opaque(new int);
  std::exit(0);
}

TEST(APlantedError, ThatLeaksIsReported) { EXPECT_DEATH(leak_and_exit(), "detected memory leaks"); }

TEST(APlantedError, OfArithmeticIsReported) {
  EXPECT_DEATH(opaque(opaque(INT_MAX) + 1), kUndefined);
  EXPECT_DEATH(opaque(1 << opaque(32)), kUndefined);
  EXPECT_DEATH(opaque(1 / opaque(0)), kUndefined);
  EXPECT_DEATH(opaque(static_cast<int>(opaque(1e30))), kUndefined);
}

struct Shape {
  virtual ~Shape() = default;
};
struct Circle : Shape {};

TEST(APlantedError, OfAPointerOrATypeIsReported) {
  std::array<int, 2> words{2, 2};
  EXPECT_DEATH(opaque(*reinterpret_cast<int*>(reinterpret_cast<char*>(words.data()) + opaque(1))), kUndefined);
  EXPECT_DEATH(opaque(*opaque(reinterpret_cast<bool*>(words.data()))), kUndefined);
  EXPECT_DEATH(opaque(opaque<char*>(nullptr) + opaque(1)), kUndefined);
  EXPECT_DEATH(opaque(std::memcpy(words.data(), opaque<void*>(nullptr), opaque(0))), kUndefined);
  Shape shape;
  EXPECT_DEATH(opaque(static_cast<Circle*>(opaque(&shape))), "does not point to an object of type");
}

}  // namespace
}  // namespace tallymesh
