#include "operator/key_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sodium.h>

#include <algorithm>

#include "base/codec.h"
#include "operator/bad_input.h"
#include "operator/text_file.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

crypto::Secret parse_key(std::string_view text, const fs::path& file, int line) {
  const auto bytes = from_hex(text);
  if (!bytes || bytes->size() != sizeof(crypto::Secret)) {
    throw BadInput(file, line, "a key is 64 hex digits; copy the file again from where `tally keygen` wrote it");
  }
  return load<crypto::Secret>(as_bytes(*bytes).data());
}

std::string parse_retirement(std::string_view text, const fs::path& file, int line) {
  const auto bytes = from_hex(text);
  if (!bytes || bytes->size() != wire::kRetirementSize)
    throw BadInput(file, line, "a retirement is 128 hex digits; copy the file again");
  return *bytes;
}

}  // namespace

crypto::Secret fresh_secret() {
  crypto::Secret secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

wire::OperatorKey read_public_key(const fs::path& file) {
  const std::string text = read_text_file(file);
  const std::vector<absl::string_view> lines = absl::StrSplit(absl::StripAsciiWhitespace(text), '\n');
  crypto::PublicKey current{};
  std::vector<crypto::PublicKey> retired;
  wire::Retirements retirements;
  wire::SignatureIds kept;
  wire::SignatureIds disowned;
  for (int number = 0; absl::string_view line : lines) {
    const auto rest = [&] { return parse_key({line.data(), line.size()}, file, number); };
    if (++number == 1) {
      current = rest();
    } else if (absl::ConsumePrefix(&line, "retired ")) {
      retired.push_back(rest());
    } else if (absl::ConsumePrefix(&line, "retirement ")) {
      retirements.insert(parse_retirement({line.data(), line.size()}, file, number));
    } else if (absl::ConsumePrefix(&line, "kept ")) {
      kept.insert(kept.end(), rest());
    } else if (absl::ConsumePrefix(&line, "disowned ")) {
      disowned.insert(rest());
    } else {
      throw BadInput(file, number,
                     "only 'retired', 'retirement', 'kept' and 'disowned' may follow the key; copy the file again");
    }
  }
  return wire::OperatorKey(current, std::move(retired), std::move(kept))
      .disowning(disowned)
      .with_retirements(std::move(retirements));
}

std::string public_key_text(const wire::OperatorKey& key) {
  std::string text = to_hex(key.current()) + "\n";
  for (const crypto::PublicKey& retired : key.retired()) text += "retired " + to_hex(retired) + "\n";
  for (const std::string& one : key.retirements()) text += "retirement " + to_hex(as_bytes(one)) + "\n";
  for (const crypto::Digest& id : key.kept()) text += "kept " + to_hex(id) + "\n";
  for (const crypto::Digest& id : key.disowned()) text += "disowned " + to_hex(id) + "\n";
  return text;
}

void write_public_key(const fs::path& file, const wire::OperatorKey& key, bool durable) {
  write_file(file, public_key_text(key), {.durable = durable});
}

std::string public_half_text(const crypto::PublicKeys& keys) { return to_hex(keys.signing) + to_hex(keys.exchange); }

std::optional<crypto::PublicKeys> parse_public_half(std::string_view text) {
  const auto bytes = from_hex(text);
  if (!bytes || bytes->size() != sizeof(crypto::PublicKeys)) return std::nullopt;
  const auto keys = load<crypto::PublicKeys>(as_bytes(*bytes).data());
  return crypto_core_ed25519_is_valid_point(keys.signing.data()) == 1 ? std::optional(keys) : std::nullopt;
}

crypto::Secret read_private_key(const fs::path& file) {
  const crypto::Secret seed = parse_key(read_text_file(file), file, 1);
  if ((fs::status(file).permissions() & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
    throw BadInput(file, "others have access to this private key; run: chmod 600 " + file.string());
  }
  return seed;
}

std::string private_key_text(const crypto::Secret& seed) { return to_hex(seed) + "\n"; }

void write_private_key(const fs::path& file, const crypto::Secret& seed, bool durable) {
  write_file(file, private_key_text(seed), {.owner_only = true, .durable = durable});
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
