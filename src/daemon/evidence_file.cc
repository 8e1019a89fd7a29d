#include "daemon/evidence_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "operator/key_files.h"

namespace tallymesh {

// There is no fsync: the ledger holds the original, and a copy that the power took is made again at the next start.
void save_evidence(const std::filesystem::path& folder, std::string id, const pb::Evidence& evidence) {
  std::ranges::replace_if(
      id, [](char c) { return c == ':' || c == '/'; }, '_');
  const std::string bytes = evidence.SerializeAsString();
  const std::string digest = to_hex(crypto::sha256(as_bytes(bytes))).substr(0, 12);
  for (const auto& file : {folder / (id + ".evidence"), folder / fmt::format("{}.{}.evidence", id, digest)}) {
    const std::string found = std::filesystem::exists(file) ? read_file(file) : "";
    if (found == bytes) return;
    if (found.empty()) return write_file(file, bytes);
  }
}

}  // namespace tallymesh
