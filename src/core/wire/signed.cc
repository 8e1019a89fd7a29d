#include "wire/signed.h"

#include <google/protobuf/io/coded_stream.h>

#include <google/protobuf/stubs/logging.h>

#include "base/limits.h"

namespace tallymesh::wire {
namespace {

std::string signed_text(const google::protobuf::Descriptor& type, const std::string& body) {
  return "tallymesh/1/" + type.name() + '\0' + body;
}

// The library would print a line for each bad string that a peer sends.
[[maybe_unused]] auto* const kSilenced = google::protobuf::SetLogHandler(nullptr);

}  // namespace

pb::Signed sign(const google::protobuf::Message& message, const crypto::SecretKey& key) {
  pb::Signed envelope;
  envelope.set_body(message.SerializeAsString());
  envelope.set_signature(key.sign(as_bytes(signed_text(*message.GetDescriptor(), envelope.body()))));
  return envelope;
}

bool is_signed_by(const pb::Signed& envelope, const google::protobuf::Descriptor& type, const crypto::PublicKey& key) {
  return crypto::verify(key, as_bytes(signed_text(type, envelope.body())), as_bytes(envelope.signature()));
}

bool parse(google::protobuf::Message& message, Bytes bytes) {
  // Unknown fields may nest, and parsers differ on how deep: what routers take, an outside checker must be able to
  // read.
  constexpr int kDeepest = 16;
  google::protobuf::io::CodedInputStream input(bytes.data(), static_cast<int>(bytes.size()));
  input.SetRecursionLimit(kDeepest);
  return message.ParseFromCodedStream(&input) && input.ConsumedEntireMessage();
}

bool parse_exact(google::protobuf::Message& message, Bytes bytes) {
  if (!parse(message, bytes) || message.ByteSizeLong() != bytes.size()) return false;
  absl::InlinedVector<uint8_t, limits::kLargestBody> again(bytes.size());
  message.SerializeWithCachedSizesToArray(again.data());
  return as_text(again) == as_text(bytes);
}

std::string digest_of(const pb::Signed& envelope) {
  return std::string(as_text(crypto::sha256(as_bytes(envelope.body()))));
}

}  // namespace tallymesh::wire
