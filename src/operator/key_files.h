// Keys and signed messages on disk. A key file is 64 hex digits and a newline; a private one holds the Ed25519 seed.
// The readers throw BadInput, and never quote what they read.
#pragma once

#include <filesystem>

#include "crypto/keys.h"
#include "operator/files.h"
#include "wire/messages.pb.h"

namespace tallymesh {

// From the operating system's generator.
crypto::Secret fresh_secret();

crypto::PublicKey read_public_key(const std::filesystem::path& file);
void write_public_key(const std::filesystem::path& file, const crypto::PublicKey& key, bool durable = false);

// Refuses a file that anyone but its owner may read or write.
crypto::Secret read_private_key(const std::filesystem::path& file);
void write_private_key(const std::filesystem::path& file, const crypto::Secret& seed, bool durable = false);

// A certificate or a pardon: a serialised pb::Signed, with nothing around it. The signature is not checked here.
pb::Signed read_signed(const std::filesystem::path& file);
void write_signed(const std::filesystem::path& file, const pb::Signed& envelope, bool durable = false);

std::string to_hex(Bytes bytes);
std::optional<std::string> from_hex(std::string_view text);  // white space around it is ignored

}  // namespace tallymesh
