// The one way in which a wrong file or argument ends a program: one message, and exit status 2.
#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>

namespace tallymesh {

inline constexpr int kExitBadInput = 2;
inline constexpr int kExitFailed = 3;

// The message says what is wrong and how to mend it. what() puts "FILE:LINE: " before it.
class BadInput : public std::invalid_argument {
 public:
  explicit BadInput(const std::string& message) : std::invalid_argument(message) {}
  BadInput(const std::filesystem::path& file, const std::string& message) : BadInput(file.string() + ": " + message) {}
  BadInput(const std::filesystem::path& file, int line, const std::string& message)
      : BadInput(file.string() + ":" + std::to_string(line) + ": " + message) {}
};

}  // namespace tallymesh
