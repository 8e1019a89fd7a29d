// A YAML value that knows its file and line, so that every mistake in it can be pointed at. All throw BadInput.
#pragma once

#include <yaml-cpp/yaml.h>

#include <memory>
#include <vector>

#include "operator/bad_input.h"

namespace tallymesh {

class Yaml {
 public:
  static Yaml load(const std::filesystem::path& file);
  static Yaml parse(const std::string& text, const std::filesystem::path& file);

  Yaml(const Yaml&) = default;
  Yaml& operator=(const Yaml&) = delete;  // assigning a YAML::Node would change the document

  // An absent key gives a value that is false. Reading it is an error, which names the key.
  // A key with nothing after it is there: it reads as an empty list or mapping, and as nothing else.
  Yaml operator[](const std::string& key) const;
  explicit operator bool() const { return node_.IsDefined(); }

  bool is_map() const { return *this && node_.IsMap(); }
  bool is_list() const { return *this && node_.IsSequence(); }

  // Rejects any other key, and a key that is given twice.
  void allow_keys(const std::vector<std::string_view>& keys) const;

  // An absent list or mapping is empty.
  std::vector<Yaml> items() const;
  std::vector<std::pair<std::string, Yaml>> entries() const;

  // For a list that means something else when it is empty than when it is left out.
  void refuse_blank() const;

  std::string text() const;
  bool boolean() const;
  double number(double least, double most) const;
  int64_t integer(int64_t least, int64_t most) const;
  std::filesystem::path path() const;  // a relative one starts from this file's folder

  std::string text_or(const std::string& absent) const { return *this ? text() : absent; }
  bool boolean_or(bool absent) const { return *this ? boolean() : absent; }
  double number_or(double absent, double least, double most) const { return *this ? number(least, most) : absent; }
  int64_t integer_or(int64_t absent, int64_t least, int64_t most) const {
    return *this ? integer(least, most) : absent;
  }

  [[noreturn]] void fail(const std::string& message) const;
  const std::filesystem::path& file() const { return *file_; }
  int line() const { return line_; }

 private:
  Yaml(const YAML::Node& node, std::shared_ptr<const std::filesystem::path> file, std::string name, int fallback_line);
  bool has_value() const { return *this && !node_.IsNull(); }
  [[noreturn]] void expected(const std::string& what) const;

  YAML::Node node_;
  std::shared_ptr<const std::filesystem::path> file_;
  std::string name_;
  int line_;
};

// Fit to be a file's name and part of a verdict's id.
std::string read_name(const Yaml& yaml);

// "did you mean 'x'?" if one of the choices is close to `word`, else a list of them.
std::string suggest(std::string_view word, const std::vector<std::string_view>& choices);

}  // namespace tallymesh
