#include "operator/yaml.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "operator/files.h"
#include "operator/yaml_syntax.h"

namespace tallymesh {
namespace {

// Shorter than a key, since a key file that is given by mistake reads as one value.
constexpr size_t kLongestQuote = 40;

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t j = 1; j <= b.size(); ++j) {
      diagonal = std::exchange(row[j], std::min({row[j] + 1, row[j - 1] + 1, diagonal + (letter != b[j - 1])}));
    }
  }
  return row.back();
}

}  // namespace

std::string read_name(const Yaml& yaml) {
  constexpr size_t kLongestName = 63;
  std::string word = yaml.text();
  const auto plain = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_' || c == '.'; };
  if (word.empty() || word.size() > kLongestName || word.front() == '.' || !std::ranges::all_of(word, plain)) {
    yaml.fail(fmt::format("'{}' cannot be a name; use up to {} letters, digits, '-', '_' and '.'", word, kLongestName));
  }
  return word;
}

std::string suggest(std::string_view word, const std::vector<std::string_view>& choices) {
  constexpr size_t kMostListed = 48;
  if (choices.empty()) return "there are none";
  const auto closest = std::ranges::min(choices, {}, [&](auto choice) { return edit_distance(word, choice); });
  if (edit_distance(word, closest) <= word.size() / 3 || choices.size() > kMostListed) {
    return fmt::format("did you mean '{}'?", closest);
  }
  return fmt::format("use one of: {}", fmt::join(choices, ", "));
}

Yaml::Yaml(const YAML::Node& node, std::shared_ptr<const std::filesystem::path> file, std::string name,
           int fallback_line)
    : node_(node),
      file_(std::move(file)),
      name_(std::move(name)),
      line_(has_value() ? node.Mark().line + 1 : fallback_line) {}

Yaml Yaml::load(const std::filesystem::path& file) { return parse(read_file(file), file); }

Yaml Yaml::parse(const std::string& text, const std::filesystem::path& file) {
  return {parse_one_document(text, file), std::make_shared<const std::filesystem::path>(file), "the file", 1};
}

Yaml Yaml::operator[](const std::string& key) const {
  const std::string name = "'" + key + "'";
  if (!has_value()) return {YAML::Node(YAML::NodeType::Undefined), file_, name, line_};
  if (!is_map()) expected("a mapping of keys to values");
  for (const auto& entry : node_) {
    if (entry.first.Scalar() == key) return {entry.second, file_, name, entry.first.Mark().line + 1};
  }
  return {YAML::Node(YAML::NodeType::Undefined), file_, name, line_};
}

void Yaml::allow_keys(const std::vector<std::string_view>& keys) const {
  if (entries().empty()) return;
  for (const auto& entry : node_) {
    const std::string& key = entry.first.Scalar();
    if (std::ranges::find(keys, key) != keys.end()) continue;
    throw BadInput(file(), entry.first.Mark().line + 1, fmt::format("unknown key '{}'; {}", key, suggest(key, keys)));
  }
}

std::vector<Yaml> Yaml::items() const {
  if (!has_value()) return {};
  if (!is_list()) expected("a list, such as [a, b]");
  std::vector<Yaml> items;
  for (const auto& item : node_) items.push_back({item, file_, "each entry of " + name_, line_});
  return items;
}

std::vector<std::pair<std::string, Yaml>> Yaml::entries() const {
  if (!has_value()) return {};
  if (!is_map()) expected("a mapping of keys to values");
  std::vector<std::pair<std::string, Yaml>> entries;
  std::set<std::string> seen;
  for (const auto& entry : node_) {
    const std::string& key = entry.first.Scalar();
    const int line = entry.first.Mark().line + 1;
    if (!google::protobuf::internal::IsStructurallyValidUTF8(key))
      throw BadInput(file(), line, "a name on this line is not in UTF-8; save the file as UTF-8");
    if (!seen.insert(key).second) throw BadInput(file(), line, "'" + key + "' is given twice; remove one");
    entries.emplace_back(key, Yaml(entry.second, file_, "'" + key + "'", line));
  }
  return entries;
}

void Yaml::refuse_blank() const {
  if (*this && !has_value()) fail(name_ + " has no value; write [] for none, or remove the key");
}

std::string Yaml::text() const {
  if (!*this || !node_.IsScalar()) expected("a single value");
  return node_.Scalar();
}

bool Yaml::boolean() const {
  bool value = false;
  if (!*this || !YAML::convert<bool>::decode(node_, value)) expected("true or false");
  return value;
}

double Yaml::number(double least, double most) const {
  double value = 0;
  const bool read = *this && YAML::convert<double>::decode(node_, value);
  if (!(read && value >= least && value <= most)) expected(fmt::format("a number from {} to {}", least, most));
  return value;
}

int64_t Yaml::integer(int64_t least, int64_t most) const {
  int64_t value = 0;
  const bool read = *this && YAML::convert<int64_t>::decode(node_, value);
  int64_t decimal = 0;
  if (*this && absl::SimpleAtoi(node_.Scalar(), &decimal) && !(read && value == decimal) &&
      node_.Scalar().size() <= kLongestQuote)
    fail(fmt::format("{} is '{}', which YAML may take for octal; leave out the leading zero", name_, node_.Scalar()));
  if (!read || value < least || value > most) expected(fmt::format("a whole number from {} to {}", least, most));
  return value;
}

std::filesystem::path Yaml::path() const { return (file().parent_path() / text()).lexically_normal(); }

void Yaml::fail(const std::string& message) const { throw BadInput(file(), line_, message); }

void Yaml::expected(const std::string& what) const {
  if (!*this) fail(fmt::format("{} is missing; it must be {}", name_, what));
  if (!has_value()) fail(fmt::format("{} has no value; it must be {}", name_, what));
  const bool quotable = node_.IsScalar() && node_.Scalar().size() <= kLongestQuote;
  fail(fmt::format("{} must be {}{}", name_, what, quotable ? ", not '" + node_.Scalar() + "'" : ""));
}

}  // namespace tallymesh
