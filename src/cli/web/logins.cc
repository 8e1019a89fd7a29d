#include "cli/web/logins.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <crypt.h>
#include <openssl/crypto.h>

#include <map>
#include <regex>
#include <thread>

#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/text_file.h"

namespace tallymesh::web {
namespace {

// So strangers have ten guesses a second among them, and hold only a few of the server's threads.
constexpr std::chrono::milliseconds kTimeForWrongGuess{100};
constexpr size_t kMostWaitingGuesses = 16;

// bcrypt, yescrypt or SHA-512 crypt, and whole. The others that htpasswd can write are quick to break.
bool is_strong_hash(const std::string& hash) {
  static const std::regex strong(R"(\$2[aby]\$\d\d\$[./\w]{53}|\$y\$[./\w]+\$[./\w]+\$[./\w]{43})"
                                 R"(|\$6\$(rounds=\d+\$)?[^$:]{1,16}\$[./\w]{86})");
  return hash.size() < CRYPT_OUTPUT_SIZE && std::regex_match(hash, strong);
}

// Without the white space and the byte order mark that editors leave. Files that were joined have a mark on any line.
absl::string_view trimmed(absl::string_view text) {
  return absl::StripAsciiWhitespace(absl::StripPrefix(absl::StripAsciiWhitespace(text), "\xEF\xBB\xBF"));
}

// No message quotes a line, which may hold a password.
std::map<std::string, std::string> read_users(const std::filesystem::path& file) {
  std::map<std::string, std::string> hashes;
  const std::string text = read_text_file(file);
  int number = 0;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    line = trimmed(line);
    if (line.empty() || line[0] == '#') continue;
    std::pair<std::string, std::string> user = absl::StrSplit(line, absl::MaxSplits(':', 1));
    user.first = std::string(trimmed(user.first));
    if (user.first.empty() || !is_strong_hash(user.second)) {
      throw BadInput(file, number,
                     "write NAME:HASH, with a hash from `htpasswd -nB NAME`, `openssl passwd -6` or `mkpasswd`");
    }
    if (!hashes.insert(user).second) throw BadInput(file, number, "this user is listed twice; keep one of the lines");
  }
  if (hashes.empty()) throw BadInput(file, "there is no user here; add one with `htpasswd -B FILE NAME`");
  return hashes;
}

// "NAME:PASSWORD", or empty.
std::string credentials_in(const std::string& authorization) {
  constexpr absl::string_view kScheme = "Basic ";
  std::string decoded;
  const bool is_sound = absl::StartsWithIgnoreCase(authorization, kScheme) &&
                        absl::Base64Unescape(authorization.substr(kScheme.size()), &decoded) &&
                        decoded.find('\0') == std::string::npos;  // at which libcrypt would stop
  return is_sound ? decoded : "";
}

bool hashes_to(const std::string& password, const std::string& hash) {
  const auto scratch = std::make_unique<crypt_data>();
  const char* result = ::crypt_rn(password.c_str(), hash.c_str(), scratch.get(), sizeof *scratch);
  return result != nullptr && std::strlen(result) == hash.size() &&
         CRYPTO_memcmp(result, hash.data(), hash.size()) == 0;
}

}  // namespace

Logins::Logins(std::filesystem::path file) : file_(std::move(file)), salt_(fresh_secret()) { read_users(file_); }

Logins::Result Logins::check(const std::string& authorization, const std::string& cookies) {
  const std::string credentials = credentials_in(authorization);
  const size_t colon = credentials.find(':');
  if (colon == std::string::npos) return {Outcome::kRefused};
  const std::string name = credentials.substr(0, colon);
  const auto hashes = read_users(file_);
  // An unknown name costs a hash too, so that the time does not tell which names there are.
  const bool is_user = hashes.contains(name);
  const std::string& hash = is_user ? hashes.at(name) : hashes.begin()->second;
  const std::string ticket =
      "tally-login=" + to_hex(crypto::sha256(as_bytes(to_hex(salt_) + hash + ":" + credentials)));
  for (absl::string_view cookie : absl::StrSplit(cookies, ';')) {
    cookie = trimmed(cookie);
    if (is_user && cookie.size() == ticket.size() && CRYPTO_memcmp(cookie.data(), ticket.data(), ticket.size()) == 0)
      return {Outcome::kAdmitted};
  }
  const Outcome outcome = try_password(credentials.substr(colon + 1), hash, is_user);
  return {outcome, outcome == Outcome::kAdmitted ? ticket : ""};
}

Logins::Outcome Logins::try_password(const std::string& password, const std::string& hash, bool is_user) {
  const absl::Cleanup leave = [this] { --waiting_; };
  if (++waiting_ > kMostWaitingGuesses) return Outcome::kBusy;
  const std::scoped_lock turn(turn_);
  const auto began = std::chrono::steady_clock::now();
  if (hashes_to(password, hash) && is_user) return Outcome::kAdmitted;
  std::this_thread::sleep_until(began + kTimeForWrongGuess);
  return Outcome::kRefused;
}

}  // namespace tallymesh::web
