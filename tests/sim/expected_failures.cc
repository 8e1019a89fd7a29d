#include "sim/expected_failures.h"

#include <fstream>
#include <regex>
#include <set>

namespace tallymesh::sim {
namespace {

constexpr std::string_view kSimTests = TALLYMESH_SOURCE_DIR "/tests/sim/";

struct Record {
  std::vector<ExpectedFailure> lines;
  std::set<std::string, std::less<>> stray_checks;
};

Record read_record() {
  const std::regex stray(R"(any +\S+ +(.+))");
  const std::regex format(R"((\S+) +(\S+) +(\d+)/(\d+) +(fails|holds) +(.+))");
  std::ifstream file(std::string(kSimTests) + "expected-failures.txt");
  if (!file) throw std::runtime_error("cannot read expected-failures.txt");
  Record record;
  for (std::string text; std::getline(file, text);) {
    if (text.empty() || text.starts_with('#')) continue;
    std::smatch word;
    if (std::regex_match(text, word, stray)) {
      record.stray_checks.insert(word[1]);
      continue;
    }
    if (!std::regex_match(text, word, format))
      throw std::runtime_error("expected-failures.txt: not SCENARIO BUG FAILURES/SEEDS fails|holds CHECK: " + text);
    record.lines.push_back({word[1], word[2], {std::stoi(word[3]), std::stoi(word[4]), word[5] == "fails"}, word[6]});
  }
  return record;
}

const Record& record() {
  static const Record read = read_record();
  return read;
}

}  // namespace

bool may_stray(std::string_view check) { return record().stray_checks.contains(check); }

const std::vector<ExpectedFailure>& expected_failures() { return record().lines; }

std::vector<ExpectedFailure> expected_failures_where(std::string ExpectedFailure::*field, std::string_view value) {
  std::vector<ExpectedFailure> lines = expected_failures();
  std::erase_if(lines, [&](const ExpectedFailure& line) { return line.*field != value; });
  return lines;
}

std::vector<std::string> listed(std::string ExpectedFailure::*field) {
  std::set<std::string> values;
  for (const ExpectedFailure& line : expected_failures()) values.insert(line.*field);
  return {values.begin(), values.end()};
}

scenario::Scenario scenario_named(const std::string& name) {
  std::smatch random;
  if (std::regex_match(name, random, std::regex(R"(plain-(\d+))")))
    return random_scenario(std::stoull(random[1]), Mode::kPlain);
  if (std::regex_match(name, random, std::regex(R"((fuzz|soak)-(\d+))")))
    return random_scenario(std::stoull(random[2]), random[1] == "fuzz" ? Mode::kAttacks : Mode::kSoak);
  return scenario::load_scenario(std::string(kSimTests) + (name.starts_with("open/") ? "" : "regressions/") + name +
                                 ".yaml");
}

std::string check_of(const std::string& violation) { return violation.substr(0, violation.find(':')); }

bool may_be_broken(std::string_view check) {
  return check == "lasting harm is excluded" || check == "traffic keeps flowing" ||
         check == "the scenario's limits are met" || check == "no excuse is free";
}

}  // namespace tallymesh::sim
