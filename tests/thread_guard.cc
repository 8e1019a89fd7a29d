// ThreadSanitizer runs only the tests that tests/CMakeLists.txt lists under THREADS. This stands in for the C library's
// pthread_create, and fails any other test that starts a thread, so that none escapes the sanitizer.
#include <dlfcn.h>
#include <fnmatch.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <sstream>
#include <string>

namespace {

bool may_start_threads() {
  const testing::TestInfo* test = testing::UnitTest::GetInstance()->current_test_info();
  const std::string name = test ? std::string(test->test_suite_name()) + "." + test->name() : "";
  std::istringstream patterns(TALLYMESH_THREADED_TESTS);
  for (std::string pattern; std::getline(patterns, pattern, ':');) {
    if (fnmatch(pattern.c_str(), name.c_str(), 0) == 0) return true;
  }
  return false;
}

}  // namespace

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*),
                              void* argument) noexcept {
  static const auto real = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  if (!may_start_threads()) ADD_FAILURE() << "This test starts a thread: list it under THREADS in tests/CMakeLists.txt";
  return real(thread, attributes, run, argument);
}
