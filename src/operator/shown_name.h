// A router's name as the tools show it and take it: "oslo", or "oslo#7" for an earlier router of that name. See
// manage/namesakes.h.
#pragma once

#include <absl/strings/numbers.h>

#include <optional>
#include <string>

namespace tallymesh {

struct ShownName {
  std::string name;  // as in its certificate
  std::optional<uint32_t> id;
};

// If no number follows the mark, all of it is taken for a name, which no router has.
inline ShownName parse_shown_name(const std::string& shown) {
  const size_t mark = shown.find('#');
  const std::string digits = mark == std::string::npos ? "" : shown.substr(mark + 1);
  uint32_t id = 0;
  if (!absl::SimpleAtoi(digits, &id) || std::to_string(id) != digits) return {shown};
  return {shown.substr(0, mark), id};
}

}  // namespace tallymesh
