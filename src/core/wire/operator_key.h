// Whose word counts as the operator's. One key may sign anything. Each that it has replaced counts only for a list of
// signatures, so that old certificates, evidence and pardons stay good, and whoever has that key can add none.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "wire/signed.h"

namespace tallymesh::wire {

// Stands for one signature. It covers the signature itself, as the same body could be signed again as another type.
crypto::Digest signature_id(const pb::Signed& envelope);
using SignatureIds = std::set<crypto::Digest>;

// Signatures on a pb::Retirement, whose body is empty.
using Retirements = std::set<std::string>;
inline constexpr size_t kRetirementSize = 64;

// Routers' keys, by id and generation.
using KeyNumbers = std::set<std::pair<uint32_t, uint32_t>>;

// All that a router holds of what the operator has signed. Each comes once.
struct OperatorsWords {
  crypto::PublicKey key{};  // the one that it takes for current
  std::vector<pb::Signed> certificates;
  std::vector<pb::Signed> pardons;
  std::vector<pb::Signed> orders;
  KeyNumbers convicts;  // it has evidence against these, in force or not
};

class OperatorKey {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): most meshes have only ever had one key
  OperatorKey(const crypto::PublicKey& current = {}) : current_(current) {}
  // The oldest retired key comes first.
  OperatorKey(const crypto::PublicKey& current, std::vector<crypto::PublicKey> retired, SignatureIds kept);

  bool has_signed(const pb::Signed& envelope, const google::protobuf::Descriptor& type) const;

  bool operator==(const OperatorKey&) const = default;
  const crypto::PublicKey& current() const { return current_; }
  const std::vector<crypto::PublicKey>& retired() const { return retired_; }
  const SignatureIds& kept() const;
  // Those that routers had taken, and that the operator calls a thief's. None of them is kept.
  const SignatureIds& disowned() const { return disowned_; }
  // By those retired keys that were at hand when they were replaced. They are not checked.
  const Retirements& retirements() const { return retirements_; }
  bool has_retired(const crypto::PublicKey& key) const;
  // It tells one mesh from another.
  const crypto::PublicKey& first() const { return retired_.empty() ? current_ : retired_.front(); }
  // Whether this is the same key, or has replaced it.
  bool follows(const OperatorKey& earlier) const;
  OperatorKey keeping(SignatureIds more) const;
  OperatorKey disowning(const SignatureIds& more) const;
  OperatorKey with_retirements(Retirements more) const;

 private:
  crypto::PublicKey current_;
  std::vector<crypto::PublicKey> retired_;
  std::shared_ptr<const SignatureIds> kept_;  // thousands in a large mesh, so copies share them
  SignatureIds disowned_;
  Retirements retirements_;
};

template <typename Message>
std::optional<Message> open(const pb::Signed& envelope, const OperatorKey& key) {
  if (!key.has_signed(envelope, *Message::descriptor())) return std::nullopt;
  return peek<Message>(envelope);
}

}  // namespace tallymesh::wire
