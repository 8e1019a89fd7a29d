// Rocketfuel's weights.intra and latencies.intra: a line "FROM TO NUMBER" for each direction of each link. A router's
// name is its city followed by a number.
#include <absl/strings/str_split.h>

#include "cli/topology/draft.h"
#include "operator/bad_input.h"

namespace tallymesh::topology {
namespace {

struct Row {
  std::pair<std::string, std::string> ends;
  double value = 0;
};

std::vector<Row> read_rows(const Source& source, double most) {
  std::vector<Row> rows;
  int line = 0;
  for (const auto text : absl::StrSplit(source.text, '\n')) {
    ++line;
    const std::vector<std::string> words = absl::StrSplit(text, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.empty() || words[0].starts_with('#')) continue;
    const auto value = words.size() == 3 ? number_in(words[2], 0, most) : std::nullopt;
    if (!value) {
      throw BadInput(source.file, line,
                     "expected Rocketfuel's 'FROM TO NUMBER'; the other formats are GraphML and FRR's JSON");
    }
    rows.push_back({{words[0], words[1]}, *value});
  }
  return rows;
}

std::map<std::pair<std::string, std::string>, double> read_latencies(const Source& source) {
  std::map<std::pair<std::string, std::string>, double> delays;
  for (const Row& row : read_rows(source, kLongestDelayMs)) {
    delays[row.ends] = row.value;
    delays.try_emplace({row.ends.second, row.ends.first}, row.value);
  }
  return delays;
}

std::string city_of(const std::string& name) {
  const size_t length = name.find_last_not_of("0123456789") + 1;
  return length < name.size() ? name.substr(0, length) : "";
}

}  // namespace

Draft read_rocketfuel(const Source& weights, const std::optional<Source>& latencies) {
  const auto delays = read_latencies(latencies.value_or(Source{}));
  Draft draft{.directed = true};
  for (const Row& row : read_rows(weights, kHighestCost)) {
    Draft::Link link{.from = draft.router(row.ends.first), .to = draft.router(row.ends.second), .cost = row.value};
    if (const auto delay = delays.find(row.ends); delay != delays.end()) link.delay_ms = delay->second;
    draft.links.push_back(link);
  }
  for (scenario::Node& router : draft.routers) router.site = city_of(router.name);
  return draft;
}

}  // namespace tallymesh::topology
