#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tallymesh::cli {
namespace {

constexpr size_t kPageWidth = 100;
constexpr size_t kMargin = 14;
constexpr size_t kWidestColumn = 200;  // or one router's endless word would be paid for in every row

std::string printable(std::string_view text) {
  std::string safe(text);
  std::ranges::replace_if(safe, std::not_fn(absl::ascii_isprint), '?');
  return safe;
}

std::string cell_text(const Json& value) {
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  if (value.is_number()) return value.dump();
  if (value.is_string()) return value.get_ref<const std::string&>().empty() ? "-" : value.get<std::string>();
  if (value.empty()) return "-";
  return absl::StrJoin(value, " ", [](std::string* out, const Json& item) { out->append(cell_text(item)); });
}

std::vector<std::string> column_text(const Table& table, const std::string& key) {
  std::vector<std::string> cells = {absl::AsciiStrToUpper(key)};
  bool numeric = false;
  for (const Json& row : table.rows) {
    const Json value = row.value(key, Json());
    cells.push_back(cell_text(value));
    numeric |= value.is_number();
  }
  const size_t width = std::min(std::ranges::max(cells, {}, &std::string::size).size(), kWidestColumn);
  for (std::string& cell : cells) cell.insert(numeric ? 0 : cell.size(), width - std::min(width, cell.size()), ' ');
  return cells;
}

}  // namespace

void print_table(const Table& table) {
  if (table.rows.empty()) return print_line(table.if_empty);
  if (!table.caption.empty()) {
    for (const auto line : absl::StrSplit(table.caption, '\n')) print_line(std::string(line));
  }
  std::vector<std::string> lines(table.rows.size() + 1);
  for (const std::string& key : table.columns) {
    const std::vector<std::string> cells = column_text(table, key);
    for (size_t i = 0; i < lines.size(); ++i) lines[i] += cells[i] + "  ";
  }
  for (const std::string& line : lines) print_line(line.substr(0, line.find_last_not_of(' ') + 1));
}

void print_json(const Json& json) { fmt::print("{}\n", json.dump(2, ' ', true, Json::error_handler_t::replace)); }

void print_line(std::string_view text) { fmt::print("{}\n", printable(text)); }

void print_warning(std::string_view text) {
  std::fflush(stdout);
  fmt::print(stderr, "tally: {}\n", printable(text));
}

void print_labelled(std::string_view label, std::string_view text) {
  print_line(fmt::format("{:{}}{}", label, kMargin, text));
}

void print_paragraph(std::string_view label, std::string_view text) {
  std::string line = fmt::format("{:{}}", label, kMargin - 1);
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(std::string(text), ' '))) {
    if (line.size() >= kMargin && line.size() + word.size() >= kPageWidth) {
      print_line(std::exchange(line, std::string(kMargin - 1, ' ')));
    }
    line += " " + word;
  }
  print_line(line);
}

std::string quoted_from(const std::string& router, const std::string& words) {
  const std::string says = router + " says: ";
  return words.empty() || words.starts_with(says) ? words : says + words;
}

std::string route_text(const Json& routers) {
  return routers.empty() ? "none" : absl::StrJoin(routers.get<std::vector<std::string>>(), " > ");
}

std::string clock_text(double unix_seconds) {
  const auto millis = std::llround(unix_seconds * 1000);
  return fmt::format("{:%F %T}.{:03}", fmt::localtime(millis / 1000), millis % 1000);
}

}  // namespace tallymesh::cli
