#include "operator/text_file.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

namespace tallymesh {

std::string with_plain_lines(std::string text) {
  if (is_wide_text(text)) return text;
  return absl::StrReplaceAll(absl::StripPrefix(text, "\xef\xbb\xbf"), {{"\r\n", "\n"}, {"\r", "\n"}});
}

}  // namespace tallymesh
