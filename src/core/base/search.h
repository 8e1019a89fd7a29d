// Finds one sequence within another, such as a segment within a route. Clang 14 cannot compile std::ranges::search.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

namespace tallymesh {

// Where `part` first begins.
template <typename Same = std::equal_to<>>
std::optional<size_t> position_in(const auto& whole, const auto& part, Same same = {}) {
  const auto found = std::search(whole.begin(), whole.end(), part.begin(), part.end(), same);
  return found == whole.end() || part.empty() ? std::nullopt : std::optional<size_t>(found - whole.begin());
}

}  // namespace tallymesh
