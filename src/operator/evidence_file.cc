#include "operator/evidence_file.h"

#include <algorithm>

#include "operator/key_files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// Of a name's 255 bytes, this leaves enough for two digests, the ending, and what write_file adds to a draft.
constexpr size_t kLongestStem = 200;

std::string digest_of(const std::string& text) { return to_hex(crypto::sha256(as_bytes(text))).substr(0, 12); }

std::string stem_of(const std::string& id) {
  const bool is_ambiguous = std::ranges::count(id, ':') > 1 && std::ranges::count(id, '_') > 0;
  const std::string stem = harmless(id.substr(0, kLongestStem));
  return is_ambiguous || id.size() > kLongestStem ? stem + "+" + digest_of(id) : stem;
}

}  // namespace

std::string harmless(std::string word) {
  std::ranges::replace_if(
      word, [](unsigned char c) { return std::isalnum(c) == 0 && c != '-' && c != '.'; }, '_');
  return word;
}

std::string evidence_file_name(const std::string& id) { return stem_of(id) + ".evidence"; }

std::string evidence_file_pattern(const std::string& id) { return stem_of(id) + ".*evidence"; }

fs::path save_evidence(const fs::path& folder, const std::string& id, const std::string& bytes, bool trusts_writers) {
  fs::path file = folder / evidence_file_name(id);
  for (std::string digest = digest_of(bytes); fs::exists(file) && !fs::is_empty(file); digest = digest_of(digest)) {
    if (read_file(file) == bytes) {
      if (trusts_writers) return file;
      sync_file(file);  // whoever wrote it may not have got that far
      sync_folder(folder);
      return file;
    }
    file = folder / (stem_of(id) + "." + digest + ".evidence");
  }
  write_file(file, bytes, {.durable = true});
  return file;
}

void save_pardon_beside_evidence(const fs::path& folder, const std::string& bytes) {
  const fs::path file = folder / ".pardons" / (digest_of(bytes) + ".pardon");
  if (!fs::exists(file) || read_file(file) != bytes) write_file(file, bytes, {.durable = true});
}

}  // namespace tallymesh
