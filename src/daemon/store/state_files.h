// What the files of counts and of copies have in common: each kind shares the state folder, and stays within a bound.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tallymesh {

// Counts and copies leave so much of the disk free.
inline constexpr uintmax_t kRoomForTheLedger = 64 << 20;

// Throws std::runtime_error if a named pipe or a device lies anywhere in the state folder: to open or read one may
// never end. Only the file of events may be one, as a thread of its own writes that.
void refuse_pipes_and_devices(const std::filesystem::path& folder, const std::filesystem::path& events);

bool has_free(const std::filesystem::path& folder, uintmax_t bytes);

// In the order of their names.
std::vector<std::filesystem::path> files_named(const std::filesystem::path& folder, std::string_view prefix,
                                               std::string_view extension);

// Removes the first of `files` until the rest fit, each counting as `least` bytes or more. Returns those that went.
std::vector<std::filesystem::path> remove_oldest(const std::vector<std::filesystem::path>& files, uintmax_t most,
                                                 uintmax_t least);

// Less if the file ends sooner, and nothing if it cannot be read.
std::string read_part(const std::filesystem::path& file, uintmax_t offset, size_t most);

bool append_to_file(const std::filesystem::path& file, std::string_view bytes);

// A file or a folder.
bool try_to_sync(const std::filesystem::path& path);

// Tells things apart that no adversary has chosen.
uint64_t short_digest_of(std::string_view bytes);

}  // namespace tallymesh
