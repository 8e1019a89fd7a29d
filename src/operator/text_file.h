// The ways in which editors save the same text.
#pragma once

#include <filesystem>
#include <string>

namespace tallymesh {

inline constexpr const char* kByteOrderMark = "\xef\xbb\xbf";

// Without a UTF-8 byte order mark, and with each line ended by \n. Text in UTF-16 or UTF-32 is left as it is.
std::string with_plain_lines(std::string text);

// The file's text, with plain lines. Throws BadInput, also for UTF-16.
std::string read_text_file(const std::filesystem::path& file);

inline bool is_wide_text(std::string_view text) {
  return text.substr(0, 4).find('\0') != std::string_view::npos || text.starts_with("\xff\xfe") ||
         text.starts_with("\xfe\xff");
}

}  // namespace tallymesh
