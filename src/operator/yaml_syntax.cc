#include "operator/yaml_syntax.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <yaml-cpp/eventhandler.h>

#include <algorithm>
#include <array>
#include <optional>
#include <sstream>

#include "operator/bad_input.h"
#include "operator/text_file.h"

namespace tallymesh {
namespace {

// Hears one document.
class FirstValue : public YAML::EventHandler {
 public:
  YAML::Mark start;
  bool is_empty = true;

 private:
  using Mark = const YAML::Mark&;
  using Text = const std::string&;
  using Style = YAML::EmitterStyle::value;

  void OnDocumentStart(Mark mark) override { start = mark; }
  void OnDocumentEnd() override {}
  void OnNull(Mark, YAML::anchor_t) override {}
  void OnAlias(Mark, YAML::anchor_t) override {}
  void OnScalar(Mark, Text, YAML::anchor_t, Text) override { is_empty = false; }
  void OnSequenceStart(Mark, Text, YAML::anchor_t, Style) override { is_empty = false; }
  void OnSequenceEnd() override {}
  void OnMapStart(Mark, Text, YAML::anchor_t, Style) override { is_empty = false; }
  void OnMapEnd() override {}
};

// Not YAML::LoadAll, which finds empty documents without end at a stray comma.
std::optional<YAML::Mark> start_of_unread(const std::string& text) {
  std::istringstream in(text);
  YAML::Parser parser(in);
  std::optional<int> last;
  for (FirstValue document; parser.HandleNextDocument(document); document = {}) {
    if (last && (!document.is_empty || document.start.pos == last)) return document.start;
    last = document.start.pos;
  }
  return std::nullopt;
}

// It spares a large file a second pass. Only a marker or a directive ends a mapping that begins at the margin.
bool runs_to_the_end(const YAML::Node& document, const std::string& text) {
  const auto is_there = [&](const char* marker) { return absl::StrContains(text, marker); };
  return document.IsMap() && document.Style() == YAML::EmitterStyle::Block && document.Mark().column == 0 &&
         std::ranges::none_of(std::array{"\n---", "\n...", "\n%"}, is_there);
}

// The parser stumbles over these some lines later, and says something else.
void name_usual_cause(const std::string& text, const std::filesystem::path& file, int last_line) {
  int number = 0;
  for (const absl::string_view whole : absl::StrSplit(text, '\n')) {
    if (++number > last_line) return;
    const absl::string_view line = whole.substr(0, whole.find('#'));
    const size_t indentation = line.find_first_not_of(" \t");
    if (indentation == absl::string_view::npos) continue;
    if (line.find('\t') < indentation)
      throw BadInput(file, number, "this is not valid YAML: indent with spaces, not tabs");
    if (absl::StrContains(line, "\xc2\xa0"))
      throw BadInput(file, number, "this is not valid YAML: there is a no-break space; type a plain one");
    if (absl::StartsWith(line, "```"))
      throw BadInput(file, number, "this is not valid YAML: remove the lines of Markdown that begin with ```");
  }
}

}  // namespace

YAML::Node parse_one_document(const std::string& text, const std::filesystem::path& file) {
  const std::string plain = with_plain_lines(text);
  try {
    const YAML::Node first = YAML::Load(plain);
    if (const auto unread = runs_to_the_end(first, plain) ? std::nullopt : start_of_unread(plain)) {
      throw BadInput(file, unread->line + 1,
                     "a second YAML document begins here, and would not be read; remove the '---' or '...' before it, "
                     "or indent it as the first line is");
    }
    return first;
  } catch (const YAML::Exception& error) {
    name_usual_cause(plain, file, error.mark.line + 1);
    throw BadInput(file, error.mark.line + 1, "this is not valid YAML: " + error.msg);
  }
}

}  // namespace tallymesh
