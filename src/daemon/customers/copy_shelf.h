// The pages that this router holds for its neighbours, in the order in which each sent them. It cannot read them.
// A page is durable before it is confirmed: its owner may lose power at the same moment.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/pacing.h"
#include "wire/copies.pb.h"

namespace tallymesh {

// With what surrounds it, a page fits into a message of the copy channel.
inline constexpr size_t kLargestCopyPage = (2 << 20) - 1024;

class CopyShelf {
 public:
  // For each neighbour: a little more than its own counts may fill.
  static constexpr uintmax_t kMostBytes = 80 << 20;

  explicit CopyShelf(std::filesystem::path folder, uintmax_t most_bytes = kMostBytes)
      : folder_(std::move(folder)), most_bytes_(most_bytes) {}

  // Nothing if the owner asks for pages faster than a link could take them.
  std::optional<pb::CopyMessage::Answer> serve(Instant now, RouterId owner, const pb::CopyMessage::Request& request);
  // It syncs what stays, which may be from a backup.
  void keep_only(const std::vector<RouterId>& owners);

 private:
  using Files = std::map<uint64_t, std::filesystem::path>;  // by number

  Files files_of(RouterId owner) const;
  pb::CopyMessage::Answer answer(RouterId owner, const pb::CopyMessage::Request& request);
  // Behind the last page, which ends at `end`.
  pb::CopyMessage::Answer store(RouterId owner, const Files& files, pb::CopyPlace end, const std::string& page);

  std::filesystem::path folder_;
  uintmax_t most_bytes_;
  std::map<RouterId, TokenBucket> reads_;  // in bytes
};

}  // namespace tallymesh
