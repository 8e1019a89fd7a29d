// Keys and signed messages on disk. A key file is 64 hex digits and a newline; a private one holds the Ed25519 seed.
// The readers throw BadInput, and never quote what they read.
#pragma once

#include <filesystem>

#include "crypto/keys.h"
#include "operator/files.h"
#include "wire/operator_key.h"

namespace tallymesh {

// From the operating system's generator.
crypto::Secret fresh_secret();

// operator.pub. After a rotation, lines of "retired KEY", "retirement SIGNATURE", "kept ID" and "disowned ID" follow
// the key, in hex too.
wire::OperatorKey read_public_key(const std::filesystem::path& file);
void write_public_key(const std::filesystem::path& file, const wire::OperatorKey& key, bool durable = false);
std::string public_key_text(const wire::OperatorKey& key);

// The public half of a router's or a NOC's key, as people pass it on: 128 hex digits, the signing key first.
std::string public_half_text(const crypto::PublicKeys& keys);
std::optional<crypto::PublicKeys> parse_public_half(std::string_view text);
inline constexpr const char* kNoPublicHalf =
    "this is not the public half of a key; give all that `tally key show` prints";

// Refuses a file that anyone but its owner may read or write.
crypto::Secret read_private_key(const std::filesystem::path& file);
void write_private_key(const std::filesystem::path& file, const crypto::Secret& seed, bool durable = false);
std::string private_key_text(const crypto::Secret& seed);

// A certificate or a pardon: a serialised pb::Signed, with nothing around it. The signature is not checked here.
pb::Signed read_signed(const std::filesystem::path& file);
void write_signed(const std::filesystem::path& file, const pb::Signed& envelope, bool durable = false);

std::string to_hex(Bytes bytes);
std::optional<std::string> from_hex(std::string_view text);  // white space around it is ignored

}  // namespace tallymesh
