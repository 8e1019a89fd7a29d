#include "operator/text_file.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include "operator/bad_input.h"
#include "operator/files.h"

namespace tallymesh {

std::string with_plain_lines(std::string text) {
  if (is_wide_text(text)) return text;
  return absl::StrReplaceAll(absl::StripPrefix(text, kByteOrderMark), {{"\r\n", "\n"}, {"\r", "\n"}});
}

std::string read_text_file(const std::filesystem::path& file) {
  std::string text = read_file(file);
  if (is_wide_text(text)) throw BadInput(file, 1, "this is UTF-16, or no text; save it as UTF-8");
  return with_plain_lines(std::move(text));
}

}  // namespace tallymesh
