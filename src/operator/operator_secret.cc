#include "operator/operator_secret.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>

#include <sstream>

#include "operator/key_files.h"
#include "operator/text_file.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLockedFormat = "locked-1";
constexpr uint64_t kArgonPasses = 3;
constexpr size_t kArgonBytes = 256 << 20;

struct LockedKey {
  crypto::PublicKey public_key{};
  std::array<uint8_t, crypto_pwhash_SALTBYTES> salt{};
  std::array<uint8_t, crypto_secretbox_NONCEBYTES> nonce{};
  std::array<uint8_t, crypto_secretbox_MACBYTES + sizeof(crypto::Secret)> box{};
};

std::optional<LockedKey> locked_key_in(const fs::path& file) {
  std::istringstream words(read_text_file(file));
  std::string word;
  if (!(words >> word) || word != kLockedFormat) return std::nullopt;
  LockedKey key;
  for (const auto field : std::array<std::span<uint8_t>, 4>{key.public_key, key.salt, key.nonce, key.box}) {
    const auto bytes = words >> word ? from_hex(word) : std::nullopt;
    if (!bytes || bytes->size() != field.size()) throw BadInput(file, 1, "this key is damaged; put back a copy");
    std::ranges::copy(*bytes, field.begin());
  }
  return key;
}

crypto::Secret stretch(const std::string& passphrase, const LockedKey& key) {
  crypto::Secret secret;
  if (crypto_pwhash(secret.data(), secret.size(), passphrase.data(), passphrase.size(), key.salt.data(), kArgonPasses,
                    kArgonBytes, crypto_pwhash_ALG_ARGON2ID13) != 0)
    throw std::runtime_error("there is too little memory to use a passphrase, which takes 256 MiB");
  return secret;
}

std::string ask_for_passphrase(const char* variable, const std::string& prompt) {
  if (const char* file = std::getenv(variable)) {
    const std::string text = read_file(file);
    return text.substr(0, text.find_first_of("\r\n"));
  }
  const char* typed = Descriptor(::open("/dev/tty", O_RDWR | O_CLOEXEC)) ? ::getpass(prompt.c_str()) : nullptr;
  if (!typed)
    throw BadInput(fmt::format("there is no terminal to ask for a passphrase; name its file in {}", variable));
  return typed;
}

}  // namespace

crypto::PublicKey public_key_of_operator_secret(const fs::path& file) {
  const auto locked = locked_key_in(file);
  return locked ? locked->public_key : crypto::SecretKey(read_private_key(file)).public_key();
}

bool is_locked(const fs::path& file) { return locked_key_in(file).has_value(); }

crypto::Secret read_operator_secret(const fs::path& file) {
  const auto key = locked_key_in(file);
  if (!key) return read_private_key(file);
  // One command may sign twice, and the passphrase may come down a pipe.
  static std::map<decltype(LockedKey::box), crypto::Secret> unlocked;
  if (unlocked.contains(key->box)) return unlocked.at(key->box);
  const char* const variable = "TALLY_PASSPHRASE_FILE";
  const std::string passphrase =
      with_plain_lines(ask_for_passphrase(variable, "Passphrase of " + file.string() + ": "));
  crypto::Secret seed;
  const auto opens = [&](const std::string& words) {
    return crypto_secretbox_open_easy(seed.data(), key->box.data(), key->box.size(), key->nonce.data(),
                                      stretch(words, *key).data()) == 0;
  };
  if (!opens(passphrase) && !opens(kByteOrderMark + passphrase)) {  // release 0.2.0 took a file's mark for a part of it
    constexpr const char* kWrong = "that is not its passphrase";
    if (!std::getenv(variable) && !passphrase.empty()) throw MistypedPassphrase(file, kWrong);
    throw BadInput(file, kWrong);
  }
  if (crypto::SecretKey(seed).public_key() != key->public_key)
    throw BadInput(file, 1, "this key is damaged; put back a copy");
  return unlocked[key->box] = seed;
}

std::string ask_for_new_passphrase() {
  const char* const variable = "TALLY_NEW_PASSPHRASE_FILE";
  std::string passphrase = with_plain_lines(ask_for_passphrase(variable, "New passphrase: "));
  if (is_wide_text(passphrase)) throw BadInput("the new passphrase is UTF-16, or no text; save it as UTF-8");
  if (passphrase.empty()) throw BadInput("the new passphrase is empty; nothing has changed");
  if (!std::getenv(variable) && ask_for_passphrase(variable, "Again: ") != passphrase)
    throw BadInput("the two passphrases differ; nothing has changed");
  return passphrase;
}

std::string operator_secret_text(const crypto::Secret& seed, const std::optional<std::string>& passphrase) {
  if (!passphrase) return private_key_text(seed);
  LockedKey key{crypto::SecretKey(seed).public_key()};
  randombytes_buf(key.salt.data(), key.salt.size());
  randombytes_buf(key.nonce.data(), key.nonce.size());
  crypto_secretbox_easy(key.box.data(), seed.data(), seed.size(), key.nonce.data(), stretch(*passphrase, key).data());
  return fmt::format("{} {} {} {} {}\n", kLockedFormat, to_hex(key.public_key), to_hex(key.salt), to_hex(key.nonce),
                     to_hex(key.box));
}

}  // namespace tallymesh
