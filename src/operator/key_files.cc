#include "operator/key_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <sodium.h>

#include <algorithm>

#include "base/codec.h"
#include "operator/bad_input.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

crypto::Secret read_key(const fs::path& file) {
  const auto bytes = from_hex(read_file(file));
  if (!bytes || bytes->size() != sizeof(crypto::Secret)) {
    throw BadInput(file, 1, "a key is 64 hex digits; copy the file again from where `tally keygen` wrote it");
  }
  return load<crypto::Secret>(as_bytes(*bytes).data());
}

}  // namespace

crypto::Secret fresh_secret() {
  crypto::Secret secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

crypto::PublicKey read_public_key(const fs::path& file) { return read_key(file); }

void write_public_key(const fs::path& file, const crypto::PublicKey& key, bool durable) {
  write_file(file, to_hex(key) + "\n", {.durable = durable});
}

crypto::Secret read_private_key(const fs::path& file) {
  const crypto::Secret seed = read_key(file);
  if ((fs::status(file).permissions() & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
    throw BadInput(file, "others have access to this private key; run: chmod 600 " + file.string());
  }
  return seed;
}

void write_private_key(const fs::path& file, const crypto::Secret& seed, bool durable) {
  write_file(file, to_hex(seed) + "\n", {.owner_only = true, .durable = durable});
}

pb::Signed read_signed(const fs::path& file) {
  pb::Signed envelope;
  if (envelope.ParseFromString(read_file(file)) && !envelope.signature().empty()) return envelope;
  throw BadInput(file, 1, "this is no certificate or pardon; copy the file again from where `tally keygen` wrote it");
}

void write_signed(const fs::path& file, const pb::Signed& envelope, bool durable) {
  write_file(file, envelope.SerializeAsString(), {.durable = durable});
}

std::string to_hex(Bytes bytes) { return absl::BytesToHexString({as_text(bytes).data(), bytes.size()}); }

std::optional<std::string> from_hex(std::string_view text) {
  const auto digits = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (digits.size() % 2 != 0 || !std::ranges::all_of(digits, absl::ascii_isxdigit)) return std::nullopt;
  return absl::HexStringToBytes(digits);
}

}  // namespace tallymesh
