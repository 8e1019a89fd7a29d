#include "daemon/store/commit_count.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "base/limits.h"
#include "crypto/keys.h"
#include "daemon/store/sync_count.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr std::streamsize kLongestSpare = limits::kLargestMessage;

// Each is the sizes of its key and its value, a space, and then those two. An empty key and a checksum end them.
std::string text_of_spares(const Entries& spares) {
  std::string text;
  for (const auto& [key, value] : spares) text += fmt::format("{} {} {}{}", key.size(), value.size(), key, value);
  return fmt::format("{}0\n{:02x}\n", text, fmt::join(crypto::sha256(as_bytes(text)), ""));
}

Descriptor open_count(const std::filesystem::path& file) {
  return Descriptor(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
}

bool write_whole(const Descriptor& out, std::string_view bytes, off_t offset) {
  return out && ::pwrite(out.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes);
}

}  // namespace

// It stands twice, so that damage to this file does not pass for a count.
std::optional<uint32_t> CommitCount::read() const {
  uint32_t commits = 0;
  uint32_t again = 0;
  return (std::ifstream(file_) >> commits >> again) && commits == again ? std::optional(commits) : std::nullopt;
}

Entries CommitCount::read_spares() const {
  std::ifstream in(file_);
  in.ignore(kLongestSpare, '\n');
  Entries spares;
  for (std::streamsize key = 0, value = 0; in >> key >> value && in.get() == ' ';) {
    if (std::min(key, value) <= 0 || std::max(key, value) > kLongestSpare) break;
    std::string both(key + value, '\0');
    if (in.read(both.data(), key + value)) spares.emplace(both.substr(0, key), both.substr(key));
  }
  return spares;
}

bool CommitCount::holds_just(const Entries& spares) const {
  std::ifstream in(file_);
  in.ignore(kLongestSpare, '\n');
  const std::string wanted = text_of_spares(spares);
  std::string found(wanted.size(), '\0');
  return in.read(found.data(), std::ssize(found)) && found == wanted;
}

void CommitCount::create() const { open_count(file_); }

std::string CommitCount::text_of(uint32_t commits, const Entries& spares) {
  if (spares_text_.empty() || spares != spares_) spares_text_ = text_of_spares(spares_ = spares);
  return fmt::format("{0:10} {0:10}\n{1}", commits, spares_text_);
}

// In place, so that the count needs no room on the disk and no sync of the folder.
bool CommitCount::write(uint32_t commits, const Entries& spares) {
  return write_whole(open_count(file_), text_of(commits, spares), 0);
}

void CommitCount::reserve(size_t bytes) const {
  const Descriptor out = open_count(file_);
  const off_t size = ::lseek(out.get(), 0, SEEK_END);
  if (size >= 0 && std::cmp_less(size, bytes) && write_whole(out, std::string(bytes - size, '\0'), size)) sync();
}

bool CommitCount::write_out(uint32_t commits, const Entries& spares) {
  constexpr unsigned kAndWait = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const std::string text = text_of(commits, spares);
  const Descriptor out = open_count(file_);
  return ::lseek(out.get(), 0, SEEK_END) >= std::ssize(text) && write_whole(out, text, 0) &&
         ::sync_file_range(out.get(), 0, 0, kAndWait) == 0;
}

bool CommitCount::sync() const {
  const Descriptor file(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_synced = file && ::fdatasync(file.get()) == 0;
  count_sync();
  return is_synced;
}

}  // namespace tallymesh
