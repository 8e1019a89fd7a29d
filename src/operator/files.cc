#include "operator/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <cstring>
#include <system_error>

#include "operator/bad_input.h"

namespace tallymesh {
namespace {

void write_all(const Descriptor& out, std::string_view rest, const std::string& what) {
  while (!rest.empty()) rest.remove_prefix(checked(::write(out.get(), rest.data(), rest.size()), what));
}

// A new, empty file beside this one, with mode 0600.
std::pair<std::string, Descriptor> open_draft(const std::filesystem::path& file, const std::string& what) {
  const auto folder = std::filesystem::absolute(file).parent_path();
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) throw std::system_error(error, "cannot " + what);
  std::string draft = folder / ("." + file.filename().string() + ".XXXXXX");
  Descriptor out(checked(::mkostemp(draft.data(), O_CLOEXEC), what));
  return {std::move(draft), std::move(out)};
}

std::string write_draft(const std::filesystem::path& file, std::string_view contents, WriteOptions options) {
  const std::string what = "write " + file.string();
  const auto [draft, out] = open_draft(file, what);
  try {
    write_all(out, contents, what);
    if (!options.owner_only) checked(::fchmod(out.get(), 0644), what);
    if (options.durable) checked(::fsync(out.get()), what);
  } catch (const std::system_error&) {
    ::unlink(draft.c_str());
    throw;
  }
  return draft;
}

void put_in_place(const std::string& draft, const std::filesystem::path& file) {
  if (::rename(draft.c_str(), file.c_str()) == 0) return;
  const int why = errno;
  ::unlink(draft.c_str());
  throw std::system_error(why, std::generic_category(), "cannot write " + file.string());
}

}  // namespace

int checked(long result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot " + what);
  return static_cast<int>(result);
}

std::string read_file(const std::filesystem::path& file) {
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::string contents;
  std::array<char, 4096> block;
  for (ssize_t size = 0; in && (size = ::read(in.get(), block.data(), block.size())) >= 0;) {
    if (size == 0) return contents;
    contents.append(block.data(), size);
  }
  throw BadInput(file, std::string("cannot read this file: ") + std::strerror(errno));
}

void require_access(const std::filesystem::path& file) {
  struct stat found {};
  if (::faccessat(AT_FDCWD, file.c_str(), R_OK | W_OK, AT_EACCESS) == 0 || errno != EACCES) return;
  if (::stat(file.c_str(), &found) < 0) return;
  throw std::runtime_error(
      fmt::format("{} belongs to user {} with mode {:o}, and user {} may not write it; mend that with chown or chmod",
                  file.string(), found.st_uid, found.st_mode & ALLPERMS, ::geteuid()));
}

void write_file(const std::filesystem::path& file, std::string_view contents, WriteOptions options) {
  const auto folder = std::filesystem::absolute(file).parent_path();
  auto old_folder = folder;
  std::error_code error;
  while (old_folder.has_relative_path() && !std::filesystem::exists(old_folder, error))
    old_folder = old_folder.parent_path();
  put_in_place(write_draft(file, contents, options), file);
  if (!options.durable) return;
  sync_folder(folder);
  for (auto made = folder; made != old_folder; made = made.parent_path()) sync_folder(made.parent_path());
}

FileBatch::~FileBatch() {
  for (const auto& [draft, file] : drafts_) ::unlink(draft.c_str());
}

void FileBatch::add(const std::filesystem::path& file, std::string_view contents, bool owner_only) {
  if (!is_large_) return write_file(file, contents, {.owner_only = owner_only, .durable = true});
  drafts_.emplace_back(write_draft(file, contents, {.owner_only = owner_only}), file);
}

void FileBatch::add_copies(const std::vector<std::filesystem::path>& files, std::string_view contents) {
  constexpr size_t kBlock = 4096;
  for (const std::filesystem::path& file : files) {
    if (is_large_ && contents.size() > kBlock && &file != &files.front()) {
      const std::string draft = open_draft(file, "write " + file.string()).first;
      if (::unlink(draft.c_str()) == 0 && ::link(drafts_.back().first.c_str(), draft.c_str()) == 0) {
        drafts_.emplace_back(draft, file);
        continue;
      }
    }
    add(file, contents);
  }
}

void FileBatch::commit() {
  if (drafts_.empty()) return;
  const std::string what = "sync the file system of " + drafts_[0].second.string();
  const Descriptor any(checked(::open(drafts_[0].first.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(::syncfs(any.get()), what);
  for (const auto& [draft, file] : drafts_) put_in_place(draft, file);
  drafts_.clear();
  checked(::syncfs(any.get()), what);
}

void sync_folder(const std::filesystem::path& folder) { sync_file(folder / "."); }

void sync_file(const std::filesystem::path& file) {
  const std::string what = "sync " + file.string();
  const Descriptor handle(checked(::open(file.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(::fsync(handle.get()), what);
}

std::filesystem::path program_folder() { return std::filesystem::read_symlink("/proc/self/exe").parent_path(); }

}  // namespace tallymesh
