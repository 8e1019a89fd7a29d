// For the targets whose decoders read files.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>

#include "base/types.h"
#include "operator/files.h"

namespace tallymesh::fuzzing {

struct Folder {
  explicit Folder(const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : path(parent / fmt::format("tallymesh-fuzz-{}", ::getpid())) {
    std::filesystem::create_directories(path);
  }
  Folder(const Folder&) = delete;
  ~Folder() { std::filesystem::remove_all(path); }

  std::filesystem::path put(const char* name, Bytes content) const {
    write_file(path / name, as_text(content), {.owner_only = true});
    return path / name;
  }

  std::filesystem::path path;
};

}  // namespace tallymesh::fuzzing
