#include "operator/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <cstring>

#include "operator/bad_input.h"

namespace tallymesh {
namespace {

void write_all(const Descriptor& out, std::string_view rest, const std::string& what) {
  while (!rest.empty()) rest.remove_prefix(checked(::write(out.get(), rest.data(), rest.size()), what));
}

void fill_file(const Descriptor& out, std::string_view contents, WriteOptions options, const std::string& what) {
  write_all(out, contents, what);
  if (!options.owner_only) checked(::fchmod(out.get(), 0644), what);
  if (options.durable) checked(::fsync(out.get()), what);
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
    fill_file(out, contents, options, what);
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

std::string read_file(const std::filesystem::path& file, size_t most) {
  const auto require_room = [&](size_t size) {
    if (size > most) throw BadInput(file, fmt::format("this file is larger than the limit of {} MiB", most >> 20));
  };
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (struct stat status = {}; in && ::fstat(in.get(), &status) == 0) require_room(status.st_size);
  std::string contents;
  std::array<char, 4096> block;
  for (ssize_t size = 0; in && (size = ::read(in.get(), block.data(), block.size())) >= 0;) {
    if (size == 0) return contents;
    require_room(contents.size() + size);  // a pipe or a device tells no size
    contents.append(block.data(), size);
  }
  throw BadInput(file, std::string("cannot read this file: ") + std::strerror(errno));
}

std::string read_file_or_nothing(const std::filesystem::path& file, size_t most) try {
  std::error_code error;
  return std::filesystem::is_regular_file(file, error) ? read_file(file, most) : "";
} catch (const BadInput&) {
  return "";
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
  if (struct stat found = {}; ::lstat(file.c_str(), &found) == 0 && !S_ISREG(found.st_mode))
    throw NoPlainFile(EEXIST, std::generic_category(),
                      "will not replace " + file.string() + ", which is no plain file");
  const auto folder = std::filesystem::absolute(file).parent_path();
  if (options.durable) make_folder(folder);
  put_in_place(write_draft(file, contents, options), file);
  if (options.durable) sync_folder(folder);
}

bool create_private_file(const std::filesystem::path& file, std::string_view contents) {
  constexpr WriteOptions kPrivate{.owner_only = true, .durable = true};
  const std::string what = "write " + file.string();
  const auto folder = std::filesystem::absolute(file).parent_path();
  make_folder(folder);
  const Descriptor nameless(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const std::string handle = fmt::format("/proc/self/fd/{}", nameless.get());
  int failure = 0;
  if (nameless && ::access(handle.c_str(), F_OK) == 0) {
    fill_file(nameless, contents, kPrivate, what);
    if (::linkat(AT_FDCWD, handle.c_str(), AT_FDCWD, file.c_str(), AT_SYMLINK_FOLLOW) < 0) failure = errno;
  } else {  // not every file system has nameless files; NFS has no such rename, and FAT no links
    const auto staged = staged_name(file);
    stage_file(file, contents, kPrivate);
    if (::renameat2(AT_FDCWD, staged.c_str(), AT_FDCWD, file.c_str(), RENAME_NOREPLACE) < 0 &&
        (errno != EINVAL || ::link(staged.c_str(), file.c_str()) < 0))
      failure = errno;
    ::unlink(staged.c_str());
  }
  if (failure == EEXIST) return false;
  if (failure != 0) throw std::system_error(failure, std::generic_category(), "cannot " + what);
  sync_folder(folder);
  return true;
}

std::filesystem::path staged_name(const std::filesystem::path& file) {
  return file.parent_path() / ("." + file.filename().string() + ".staged");
}

void stage_file(const std::filesystem::path& file, std::string_view contents, WriteOptions options) {
  const std::string what = "write " + file.string();
  const auto staged = staged_name(file);
  ::unlink(staged.c_str());
  try {
    const Descriptor out(checked(::open(staged.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), what));
    fill_file(out, contents, options, what);
  } catch (const std::system_error&) {
    ::unlink(staged.c_str());
    throw;
  }
}

void make_folder(const std::filesystem::path& folder) {
  const auto whole = std::filesystem::absolute(folder);
  if (std::error_code error; !whole.has_relative_path() || std::filesystem::exists(whole, error)) return;
  make_folder(whole.parent_path());
  if (::mkdir(whole.c_str(), 0777) < 0 && errno != EEXIST) checked(-1, "write " + folder.string());
  sync_folder(whole.parent_path());
}

void sync_folder(const std::filesystem::path& folder) { sync_file(folder / "."); }

void sync_file(const std::filesystem::path& file) {
  const std::string what = "sync " + file.string();
  const Descriptor handle(checked(::open(file.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(::fsync(handle.get()), what);
}

std::filesystem::path program_folder() { return std::filesystem::read_symlink("/proc/self/exe").parent_path(); }

}  // namespace tallymesh
