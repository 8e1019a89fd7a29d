#include "scenario/reading.h"

#include <fmt/format.h>

#include <cmath>

namespace tallymesh::scenario {
namespace {

constexpr double kLongestSeconds = 30 * 86400;

}  // namespace

void fail_unknown(const Yaml& yaml, std::string_view thing, const std::vector<std::string>& known) {
  yaml.fail(fmt::format("unknown {} '{}'; {}", thing, yaml.text(), suggest(yaml.text(), {known.begin(), known.end()})));
}

double read_share(const Yaml& yaml) { return yaml.number(0, 1); }

Duration read_seconds(const Yaml& yaml, double least) {
  return Duration(std::llround(1e6 * yaml.number(least, kLongestSeconds)));
}

Duration read_milliseconds(const Yaml& yaml, double least) {
  return Duration(std::llround(1e3 * yaml.number(least, 1e3 * kLongestSeconds)));
}

uint64_t read_capacity(const Yaml& mbps) { return std::llround(1e6 * mbps.number(0.001, 1e7)); }

}  // namespace tallymesh::scenario
