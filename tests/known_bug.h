// Marks the one check of a test that an open bug breaks. The test passes only while that check fails, so a fix cannot
// go unnoticed. Each bug that is named here is in the README or docs/reference/limits.md, and in journal/bugs.
#pragma once

#include <gtest/gtest-spi.h>

#include <iostream>
#include <string_view>

namespace tallymesh {

// known_bug("slug", [&] { EXPECT_EQ(is, should_be); });
void known_bug(std::string_view slug, const auto& check) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  for (int i = 0; i < results.size(); ++i) {
    if (!results.GetTestPartResult(i).failed()) continue;
    std::cout << "Fails as expected, by " << slug << ": " << results.GetTestPartResult(i) << '\n';
    return;
  }
  ADD_FAILURE() << slug << " no longer breaks this check: take the mark off, and the bug out of the known issues";
}

}  // namespace tallymesh
