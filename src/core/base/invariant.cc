#include "base/invariant.h"

// The C library's, which <cassert> declares only without NDEBUG.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-redundant-declaration, readability-identifier-naming)
extern "C" [[gnu::noreturn]] void __assert_fail(const char*, const char*, unsigned, const char*) noexcept;

namespace tallymesh {

void invariant_broken(const char* condition, const char* file, unsigned line, const char* function) {
  __assert_fail(condition, file, line, function);
}

}  // namespace tallymesh
