// Everything a command prints starts as JSON, so that its tables and its --json cannot differ.
#pragma once

#include <string>
#include <vector>

#include "operator/json.h"

namespace tallymesh::cli {

struct Table {
  std::string name;                  // its key in the JSON
  std::vector<std::string> columns;  // the keys of each row that are shown
  std::string if_empty;
  Json rows = Json::array();
  std::string caption;  // says what the columns mean, where their headings cannot
};

void print_table(const Table& table);
void print_json(const Json& json);

// Some of what routers say is an attacker's text. These keep its control characters from the terminal.
void print_line(std::string_view text);
void print_warning(std::string_view text);
// With the label in the margin: on one line, or wrapped to the width of a page.
void print_labelled(std::string_view label, std::string_view text);
void print_paragraph(std::string_view label, std::string_view text);

// "a says: ...", so that no one takes a router's words for ours. Empty if they are.
std::string quoted_from(const std::string& router, const std::string& words);
std::string route_text(const Json& routers);
// Local time, to the millisecond.
std::string clock_text(double unix_seconds);

}  // namespace tallymesh::cli
