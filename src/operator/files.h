// Whole files, read and replaced in one step, and the descriptor that closes itself.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

namespace tallymesh {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) ::close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// Returns the result of a system call, or throws std::system_error, saying `what` could not be done, if it is negative.
int checked(long result, const std::string& what);

inline constexpr size_t kLargestFile = 256 << 20;

// Throws BadInput, also for a file of more than `most` bytes, a whole number of MiB.
std::string read_file(const std::filesystem::path& file, size_t most = kLargestFile);
// For what a router can do without: empty if the file is missing, unreadable or too large.
std::string read_file_or_nothing(const std::filesystem::path& file, size_t most = kLargestFile);

// Throws std::runtime_error, naming its owner, if the file is there and its permissions keep this process out.
void require_access(const std::filesystem::path& file);

struct WriteOptions {
  bool owner_only = false;
  bool durable = false;  // survives a loss of power once write_file returns
};

// The name is that of a device, a pipe, a link or a folder.
struct NoPlainFile : std::system_error {
  using std::system_error::system_error;
};

// Makes the folder if need be. A reader sees the old contents or the new, never a part. Throws std::system_error, and
// replaces nothing but a plain file.
void write_file(const std::filesystem::path& file, std::string_view contents, WriteOptions options = {});

// A new file for its owner alone. It has no name until it is whole and durable, so a crash leaves no part or copy of
// it. False if the name is taken. Throws std::system_error.
bool create_private_file(const std::filesystem::path& file, std::string_view contents);

// Where the next version of a file waits, if a lock keeps other writers away. What a crash has left can so be found.
std::filesystem::path staged_name(const std::filesystem::path& file);
// Writes that version. Throws std::system_error.
void stage_file(const std::filesystem::path& file, std::string_view contents, WriteOptions options);

// With its parents, so that they survive a loss of power.
void make_folder(const std::filesystem::path& folder);
// Makes the folder's entries survive a loss of power.
void sync_folder(const std::filesystem::path& folder);
// The same for what a file holds, whoever wrote it.
void sync_file(const std::filesystem::path& file);

// The folder that holds the running program.
std::filesystem::path program_folder();

}  // namespace tallymesh
