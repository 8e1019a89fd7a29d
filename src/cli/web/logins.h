// Who may read the page: HTTP's Basic scheme, against a file of NAME:HASH lines as `htpasswd -B` writes them. The
// hashes are libcrypt's. The file is read for each request, so a line that is removed shuts its user out at once.
//
// A hash is slow by design, guesses are rationed, and the page asks every second. So a login earns a ticket, with which
// the same credentials pass at once. Without one, the right password waits its turn like any other.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <string>

#include "crypto/keys.h"

namespace tallymesh::web {

class Logins {
 public:
  enum class Outcome : uint8_t { kAdmitted, kRefused, kBusy };

  // Throws BadInput.
  explicit Logins(std::filesystem::path file);

  struct Result {
    Outcome outcome;
    std::string ticket{};  // if one was earned
  };
  // Takes the request's Authorization header, and its cookies, among which a ticket may be. Safe from several threads.
  // Throws BadInput if the file has gone wrong.
  Result check(const std::string& authorization, const std::string& cookies);

 private:
  Outcome try_password(const std::string& password, const std::string& hash, bool is_user);

  std::filesystem::path file_;
  crypto::Secret salt_;
  std::atomic<size_t> waiting_ = 0;
  std::mutex turn_;  // held for each guess
};

}  // namespace tallymesh::web
