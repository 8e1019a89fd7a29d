#include "crypto/noise.h"

#include <gmock/gmock.h>
#include <sodium.h>

#include <fstream>

#include "base/codec.h"

namespace tallymesh::crypto {
namespace {

using Role = NoiseKK::Role;
using Vector = std::map<std::string, Buffer>;

std::vector<Vector> published_vectors() {
  std::vector<Vector> vectors;
  std::ifstream file(TALLYMESH_SOURCE_DIR "/tests/data/noise/vectors.txt");
  for (std::string name, hex; std::getline(file >> std::ws, name, '=') && std::getline(file, hex);) {
    if (name == "handshake") vectors.emplace_back();
    Buffer& value = vectors.back()[name] = Buffer(hex.size() / 2);
    if (!value.empty()) sodium_hex2bin(value.data(), value.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr);
  }
  return vectors;
}

Buffer first_transport_message(const Secret& key, const Buffer& payload) {
  Buffer message(payload.size() + 16);
  crypto_aead_chacha20poly1305_ietf_encrypt(message.data(), nullptr, payload.data(), payload.size(), nullptr, 0,
                                            nullptr, Buffer(12).data(), key.data());
  return message;
}

TEST(Noise, MatchesThePublishedVectors) {
  ASSERT_EQ(published_vectors().size(), 4);
  for (Vector& given : published_vectors()) {
    const auto secret = [&](const char* name) { return load<Secret>(given.at(name).data()); };
    const ExchangeSecret alice(secret("init_static"));
    const ExchangeSecret bob(secret("resp_static"));
    NoiseKK initiator(Role::kInitiator, given["prologue"], alice, bob.public_key());
    NoiseKK responder(Role::kResponder, given["prologue"], bob, alice.public_key());
    EXPECT_EQ(initiator.write(given["msg_0_payload"], secret("gen_init_ephemeral")), given["msg_0_ciphertext"]);
    EXPECT_EQ(responder.read(given["msg_0_ciphertext"]), given["msg_0_payload"]);
    EXPECT_EQ(responder.write(given["msg_1_payload"], secret("gen_resp_ephemeral")), given["msg_1_ciphertext"]);
    EXPECT_EQ(initiator.read(given["msg_1_ciphertext"]), given["msg_1_payload"]);
    EXPECT_EQ(first_transport_message(initiator.split().outgoing, given["msg_2_payload"]), given["msg_2_ciphertext"]);
    EXPECT_EQ(first_transport_message(responder.split().outgoing, given["msg_3_payload"]), given["msg_3_ciphertext"]);
    EXPECT_EQ(initiator.split().incoming, responder.split().outgoing);
    EXPECT_EQ(responder.split().incoming, initiator.split().outgoing);
  }
}

TEST(Noise, RefusesAChangedByteAnotherPrologueAndAnotherSender) {
  const ExchangeSecret alice(Secret{0, 1});
  const ExchangeSecret bob(Secret{0, 2});
  const Buffer message =
      NoiseKK(Role::kInitiator, as_bytes("a"), alice, bob.public_key()).write(as_bytes("hello"), {0, 3}).value();
  const auto reads = [&](std::string_view prologue, const ExchangeSecret& sender, Bytes bytes) {
    return NoiseKK(Role::kResponder, as_bytes(prologue), bob, sender.public_key()).read(bytes).has_value();
  };
  EXPECT_TRUE(reads("a", alice, message));
  EXPECT_FALSE(reads("b", alice, message));
  EXPECT_FALSE(reads("a", bob, message));
  for (size_t at = 0; at < message.size(); ++at) {
    Buffer changed = message;
    changed[at] ^= 1;
    EXPECT_FALSE(reads("a", alice, changed));
    EXPECT_FALSE(reads("a", alice, Bytes(message).first(at)));
  }
}

}  // namespace
}  // namespace tallymesh::crypto
