#include "daemon/store/journal.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>

#include "base/codec.h"
#include "crypto/keys.h"
#include "daemon/store/sync_count.h"

namespace tallymesh {
namespace {

// A commit shares no block with another, so a write that is torn spoils nothing that was confirmed. A block's first
// byte says whether a commit begins there: the rest holds what other routers have sent, which must not pass for one.
constexpr size_t kJournalBlock = 4096;
constexpr char kBegins = 'B';
constexpr char kGoesOn = '+';
static_assert(Journal::kBytes % kJournalBlock == 0);

void put_sized(Buffer& out, std::string_view text) {
  put(out, static_cast<uint32_t>(text.size()));
  append(out, as_bytes(text));
}

std::optional<Journal::Commit> commit_at(std::string_view blocks) {
  std::string frame;
  for (size_t at = 0; at < blocks.size() && blocks[at] == (at == 0 ? kBegins : kGoesOn); at += kJournalBlock)
    frame += blocks.substr(at + 1, kJournalBlock - 1);
  Reader outer(as_bytes(frame));
  const Bytes body = outer.take(outer.get<uint32_t>());
  if (!std::ranges::equal(outer.take(sizeof(crypto::Digest)), crypto::sha256(body))) return std::nullopt;
  Reader in(body);
  Journal::Commit commit{{.run = in.get<uint32_t>(), .commits = in.get<uint32_t>()}, {}};
  for (auto left = in.get<uint32_t>(); left > 0 && in.ok(); --left) {
    const std::string key(as_text(in.take(in.get<uint32_t>())));
    commit.changes[key] = as_text(in.take(in.get<uint32_t>()));
  }
  return in.ok() ? std::optional(std::move(commit)) : std::nullopt;
}

void write_at(const Descriptor& file, std::string_view bytes, size_t offset) {
  errno = ENOSPC;  // a short write sets none
  const bool is_whole =
      ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
  checked(is_whole ? 0 : -1, "write the store's journal");
}

void sync_journal(const Descriptor& file) {
  checked(::fdatasync(file.get()), "sync the store's journal");
  count_sync();
}

}  // namespace

bool Journal::writes_in_place(const std::filesystem::path& path) {
  struct statfs status = {};
  return ::statfs(path.c_str(), &status) == 0 && status.f_type == EXT4_SUPER_MAGIC;
}

// The size of the body, the body and its checksum.
std::string Journal::blocks_of(Progress progress, const Entries& changes) {
  Buffer body;
  for (const uint32_t word : {progress.run, progress.commits, static_cast<uint32_t>(changes.size())}) put(body, word);
  for (const auto& [key, value] : changes) put_sized(body, key), put_sized(body, value);
  Buffer frame;
  put_sized(frame, as_text(body));
  tallymesh::append(frame, crypto::sha256(body));
  std::string blocks;
  for (size_t at = 0; at < frame.size(); at += kJournalBlock - 1)
    blocks.append(1, at == 0 ? kBegins : kGoesOn).append(as_text(frame).substr(at, kJournalBlock - 1));
  blocks.resize((blocks.size() + kJournalBlock - 1) / kJournalBlock * kJournalBlock);
  return blocks;
}

std::vector<Journal::Commit> Journal::commits_after(Progress base, std::span<const std::string> files) {
  std::map<uint32_t, Commit> by_distance;
  for (const std::string_view file : files) {
    for (size_t at = 0; at < file.size(); at += kJournalBlock) {
      auto commit = commit_at(file.substr(at));
      if (!commit || !base.is_behind(commit->progress.commits)) continue;
      const uint32_t distance = commit->progress.commits - base.commits;
      by_distance.try_emplace(distance, std::move(*commit));
    }
  }
  std::vector<Commit> commits;
  commits.reserve(by_distance.size());
  for (auto& [distance, commit] : by_distance) commits.push_back(std::move(commit));
  return commits;
}

Journal::Journal(const std::filesystem::path& database) {
  const std::string zeros(kBytes, '\0');
  for (size_t index = 0; File & file : files_) {
    file.path = database.string() + kSuffixes.at(index++);
    const std::string what = "open " + file.path.string();
    file.descriptor = Descriptor(checked(::open(file.path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), what));
    write_at(file.descriptor, zeros, 0);
    checked(::ftruncate(file.descriptor.get(), kBytes), what);
    sync_journal(file.descriptor);
    struct stat status = {};
    checked(::fstat(file.descriptor.get(), &status), what);
    file.inode = status.st_ino;
  }
  is_in_place_ = writes_in_place(database);
  sync_folder(database.parent_path());
  count_sync();
}

bool Journal::has_same_files() const {
  return std::ranges::all_of(files_, [](const File& file) {
    struct stat status = {};
    return ::stat(file.path.c_str(), &status) == 0 && status.st_ino == file.inode && status.st_size == kBytes;
  });
}

bool Journal::has_room_for(std::string_view blocks) const { return end_ + blocks.size() <= kBytes; }

// The sync makes the second file durable. It also flushes the disk's cache, which has the first file's blocks by then.
// That is enough only if they lie where they did: Btrfs and ZFS move what they change, and XFS what a backup shares.
void Journal::append(std::string_view blocks) {
  const auto write_out = [&](const File& file, unsigned flags) {
    checked(::sync_file_range(file.descriptor.get(), 0, 0, flags), "write out the store's journal");
  };
  for (const File& file : files_) {
    write_at(file.descriptor, blocks, end_);
    write_out(file, SYNC_FILE_RANGE_WRITE);
  }
  write_out(files_.front(), SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  if (!is_in_place_) sync_journal(files_.front().descriptor);
  sync_journal(files_.back().descriptor);
  end_ += blocks.size();
}

}  // namespace tallymesh
