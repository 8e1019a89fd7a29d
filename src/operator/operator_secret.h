// operator.key. It is a private key file like any other, or else locked with a passphrase: one line of "locked-1", the
// public key, a salt, a nonce, and the seed in libsodium's secretbox under Argon2id of the passphrase, each in hex.
// All throw BadInput.
#pragma once

#include <filesystem>
#include <optional>

#include "crypto/keys.h"
#include "operator/bad_input.h"

namespace tallymesh {

// Typed at the terminal, and not empty. It is more likely a slip than lost.
class MistypedPassphrase : public BadInput {
  using BadInput::BadInput;
};

// Needs no passphrase.
crypto::PublicKey public_key_of_operator_secret(const std::filesystem::path& file);
bool is_locked(const std::filesystem::path& file);

// Takes a passphrase from the file that TALLY_PASSPHRASE_FILE names, or else asks at the terminal.
crypto::Secret read_operator_secret(const std::filesystem::path& file);

// From the file that TALLY_NEW_PASSPHRASE_FILE names, or else asked twice at the terminal.
std::string ask_for_new_passphrase();

std::string operator_secret_text(const crypto::Secret& seed, const std::optional<std::string>& passphrase);

}  // namespace tallymesh
