#include "daemon/store/state_files.h"

#include <algorithm>
#include <fstream>

#include "base/codec.h"
#include "crypto/keys.h"
#include "operator/files.h"

namespace tallymesh {

void refuse_pipes_and_devices(const std::filesystem::path& folder, const std::filesystem::path& events) {
  namespace fs = std::filesystem;
  constexpr int kDeepest = 4;  // mesh-KEY/router-ID/probes/to-NAME/FILE
  constexpr auto kOptions =
      fs::directory_options::follow_directory_symlink | fs::directory_options::skip_permission_denied;
  std::error_code error;
  for (fs::recursive_directory_iterator at(folder, kOptions, error), end; at != end; at.increment(error)) {
    if (at.depth() == kDeepest) at.disable_recursion_pending();
    if (!at->is_other(error) || at->is_socket(error)) continue;
    if (fs::weakly_canonical(at->path(), error) == fs::weakly_canonical(events, error)) continue;
    throw std::runtime_error("cannot use " + at->path().string() + " in the state folder: it is " +
                             (at->is_fifo(error) ? "a named pipe" : "a device") + ", and not a file; remove it");
  }
}

bool has_free(const std::filesystem::path& folder, uintmax_t bytes) {
  std::error_code error;
  return std::filesystem::space(folder, error).available >= bytes && !error;
}

std::vector<std::filesystem::path> files_named(const std::filesystem::path& folder, std::string_view prefix,
                                               std::string_view extension) {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder, error), end; at != end; at.increment(error)) {
    const std::string name = at->path().filename();
    if (name.starts_with(prefix) && name.ends_with(extension)) files.push_back(at->path());
  }
  std::ranges::sort(files);
  return files;
}

std::vector<std::filesystem::path> remove_oldest(const std::vector<std::filesystem::path>& files, uintmax_t most,
                                                 uintmax_t least) {
  std::vector<std::filesystem::path> removed;
  uintmax_t bytes = 0;
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    std::error_code error;
    const uintmax_t size = std::filesystem::file_size(*file, error);
    if (!error) bytes += std::max(size, least);
    if (bytes > most && std::filesystem::remove(*file, error)) removed.push_back(*file);
  }
  return removed;
}

std::string read_part(const std::filesystem::path& file, uintmax_t offset, size_t most) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(file, error);
  if (error || offset >= size) return {};
  std::string part(std::min<uintmax_t>(most, size - offset), 0);
  std::ifstream in(file, std::ios::binary);
  in.seekg(static_cast<std::streamoff>(offset)).read(part.data(), std::ssize(part));
  part.resize(in.gcount());
  return part;
}

bool append_to_file(const std::filesystem::path& file, std::string_view bytes) {
  std::ofstream out(file, std::ios::binary | std::ios::app);
  return static_cast<bool>(out << bytes << std::flush);
}

bool try_to_sync(const std::filesystem::path& path) try {
  sync_file(path);
  return true;
} catch (const std::system_error&) {
  return false;
}

uint64_t short_digest_of(std::string_view bytes) {
  const crypto::Digest digest = crypto::sha256(as_bytes(bytes));
  return Reader(digest).get<uint64_t>();
}

}  // namespace tallymesh
