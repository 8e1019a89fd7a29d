#include "daemon/customers/copy_shelf.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/codec.h"
#include "daemon/store/state_files.h"

namespace tallymesh {
namespace {

using CopyAnswer = pb::CopyMessage::Answer;

// A file is a row of pages, each behind its length.
constexpr std::string_view kShelfPrefix = "copy-";
constexpr std::string_view kShelfExtension = ".pages";
constexpr size_t kPageLengthBytes = sizeof(uint32_t);
constexpr size_t kPageHeadBytes = kPageLengthBytes + 24;  // up to the end of its nonce, which names a page
constexpr uintmax_t kFilesOfAnOwner = 80;
constexpr uintmax_t kLeastShelfFileBytes = 4096;
constexpr uintmax_t kRoomForOwnCounts = 64 << 20;
constexpr double kMostReadPerSecond = 512 << 10;

std::string shelf_prefix_of(RouterId owner) { return fmt::format("{}{}-", kShelfPrefix, number(owner)); }

struct PageHead {
  uint32_t length;
  uint64_t digest;
};

// Nothing unless a whole page lies there.
std::optional<PageHead> page_head_at(const std::filesystem::path& file, uintmax_t offset) {
  const std::string head = read_part(file, offset, kPageHeadBytes);
  const auto length = Reader(as_bytes(head)).get<uint32_t>();
  if (head.size() < kPageHeadBytes || kPageLengthBytes + length < kPageHeadBytes || length > kLargestCopyPage ||
      read_part(file, offset + kPageLengthBytes + length - 1, 1).empty())
    return std::nullopt;
  return PageHead{length, short_digest_of(head)};
}

CopyAnswer copy_answer(CopyAnswer::Outcome outcome) {
  CopyAnswer answer;
  answer.set_outcome(outcome);
  return answer;
}

CopyAnswer copy_answer(CopyAnswer::Outcome outcome, uint64_t file, uint64_t offset, uint64_t digest) {
  CopyAnswer answer = copy_answer(outcome);
  answer.mutable_place()->set_file(file);
  answer.mutable_place()->set_offset(offset);
  answer.mutable_place()->set_digest(digest);
  return answer;
}

}  // namespace

CopyShelf::Files CopyShelf::files_of(RouterId owner) const {
  const std::string prefix = shelf_prefix_of(owner);
  Files files;
  for (const auto& file : files_named(folder_, prefix, kShelfExtension)) {
    if (uint64_t serial = 0; absl::SimpleAtoi(file.stem().string().substr(prefix.size()), &serial))
      files[serial] = file;
  }
  return files;
}

std::optional<CopyAnswer> CopyShelf::serve(Instant now, RouterId owner, const pb::CopyMessage::Request& request) {
  TokenBucket& reads = reads_.try_emplace(owner, kMostReadPerSecond, 4 * kLargestCopyPage).first->second;
  if (!reads.has_room(now)) return std::nullopt;
  CopyAnswer result = answer(owner, request);
  reads.spend(static_cast<double>(result.page().size()));
  return result;
}

CopyAnswer CopyShelf::answer(RouterId owner, const pb::CopyMessage::Request& request) {
  const Files files = files_of(owner);
  pb::CopyPlace end = request.after();
  if (end.file() != 0) {
    const auto head = files.contains(end.file()) ? page_head_at(files.at(end.file()), end.offset()) : std::nullopt;
    if (!head || head->digest != end.digest()) return copy_answer(CopyAnswer::UNKNOWN_PLACE);
    end.set_offset(end.offset() + kPageLengthBytes + head->length);
  }
  for (auto file = files.lower_bound(end.file()); file != files.end(); ++file) {
    const uint64_t offset = file->first == end.file() ? end.offset() : 0;
    if (const auto head = page_head_at(file->second, offset)) {
      CopyAnswer next = copy_answer(CopyAnswer::NEXT_PAGE, file->first, offset, head->digest);
      next.set_page(read_part(file->second, offset + kPageLengthBytes, head->length));
      return next;
    }
  }
  if (!has_free(folder_, kRoomForTheLedger + kRoomForOwnCounts)) return copy_answer(CopyAnswer::NO_ROOM);
  if (kPageLengthBytes + request.page().size() < kPageHeadBytes) return copy_answer(CopyAnswer::NOTHING_MORE);
  return store(owner, files, end, request.page());
}

CopyAnswer CopyShelf::store(RouterId owner, const Files& files, pb::CopyPlace end, const std::string& page) {
  const uintmax_t file_bytes = most_bytes_ / kFilesOfAnOwner;
  if (page.size() > std::min<uintmax_t>(kLargestCopyPage, most_bytes_ / 2)) return copy_answer(CopyAnswer::NO_ROOM);
  const uint64_t last = files.empty() ? 0 : files.rbegin()->first;
  std::error_code error;
  const bool goes_on = last != 0 && end.file() == last && end.offset() + page.size() <= file_bytes &&
                       std::filesystem::file_size(files.at(last), error) == end.offset();
  if (!goes_on) {
    end.set_file(last + 1);
    end.set_offset(0);
    remove_oldest(files_named(folder_, shelf_prefix_of(owner), kShelfExtension),
                  most_bytes_ - std::max<uintmax_t>(file_bytes, page.size()) - kPageLengthBytes,
                  std::min(kLeastShelfFileBytes, file_bytes));
  }
  Buffer length;
  put(length, static_cast<uint32_t>(page.size()));
  const std::string bytes = std::string(as_text(length)) + page;
  const auto file = folder_ / fmt::format("{}{:013}{}", shelf_prefix_of(owner), end.file(), kShelfExtension);
  if (!append_to_file(file, bytes) || !try_to_sync(file) || (!goes_on && !try_to_sync(folder_)))
    return copy_answer(CopyAnswer::NO_ROOM);
  return copy_answer(CopyAnswer::STORED, end.file(), end.offset(), short_digest_of(bytes.substr(0, kPageHeadBytes)));
}

void CopyShelf::keep_only(const std::vector<RouterId>& owners) {
  for (const auto& file : files_named(folder_, kShelfPrefix, kShelfExtension)) {
    const auto is_its = [&](RouterId owner) { return file.filename().string().starts_with(shelf_prefix_of(owner)); };
    std::error_code error;
    std::ranges::any_of(owners, is_its) ? try_to_sync(file) : std::filesystem::remove(file, error);
  }
}

}  // namespace tallymesh
