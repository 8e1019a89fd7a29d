// Who may read the page: HTTP's Basic scheme, against a file of NAME:HASH lines as `htpasswd -B` writes them. The
// hashes are libcrypt's. The file is read for each request, so a line that is removed shuts its user out at once.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "crypto/keys.h"

namespace tallymesh::web {

class Logins {
 public:
  enum class Outcome : uint8_t { kAdmitted, kRefused, kBusy };

  // Throws BadInput.
  explicit Logins(std::filesystem::path file);

  // Takes the request's Authorization header. Safe from several threads. Throws BadInput if the file has gone wrong.
  Outcome check(const std::string& authorization);

 private:
  Outcome try_password(const std::string& password, const std::string& hash, bool is_user);

  std::filesystem::path file_;
  crypto::Secret salt_;
  std::mutex mutex_;
  // A hash is slow by design, and the page asks every second. So for each user this has a digest of what last passed.
  std::map<std::string, crypto::Secret> admitted_;
  std::atomic<size_t> waiting_ = 0;
  std::mutex turn_;  // held for each guess
};

}  // namespace tallymesh::web
