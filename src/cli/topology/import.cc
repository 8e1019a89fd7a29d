#include "cli/topology/import.h"

#include <algorithm>

#include "cli/topology/draft.h"
#include "operator/bad_input.h"
#include "operator/text_file.h"

namespace tallymesh::topology {
namespace {

char first_character(std::string_view text) {
  const size_t start = text.find_first_not_of(" \t\n");
  return start == std::string_view::npos ? '\0' : text[start];
}

Source as_plain_text(const Source& source) {
  if (is_wide_text(source.text)) throw BadInput(source.file, 1, "this is UTF-16, or no text; save it as UTF-8");
  return {source.file, with_plain_lines(source.text)};
}

Draft read(const Source& source, const std::optional<Source>& latencies) {
  const char first = first_character(source.text);
  if (first == '`') throw BadInput(source.file, 1, "remove the lines of Markdown that begin with ```");
  if (first != '<' && first != '{') return read_rocketfuel(source, latencies);
  if (latencies) throw BadInput(latencies->file, "latencies go only with Rocketfuel weights; leave this file out");
  return first == '<' ? read_graphml(source) : read_frr(source);
}

}  // namespace

int Source::line_at(size_t offset) const {
  return 1 + static_cast<int>(std::ranges::count(std::string_view(text).substr(0, offset), '\n'));
}

Imported import_map(const Source& source, const std::optional<Source>& latencies) {
  return settle(read(as_plain_text(source), latencies ? std::optional(as_plain_text(*latencies)) : std::nullopt),
                source);
}

}  // namespace tallymesh::topology
