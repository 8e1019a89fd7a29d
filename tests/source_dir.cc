// Every test program runs in the root of the checkout, so TALLYMESH_SOURCE_DIR is "." and only this file is compiled
// with an absolute path. The compiler cache can then serve the tests to any checkout.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace {

// The priority puts it before the constructors of the tests' constants, which may read files.
[[gnu::constructor(101)]] void enter_the_checkout() {
  if (chdir(TALLYMESH_CHECKOUT) == 0) return;
  std::perror(TALLYMESH_CHECKOUT);
  std::abort();
}

}  // namespace
