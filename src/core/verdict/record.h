// One entry of the ledger, decoded. Reading is cheap and believing is dear, so they are two steps.
#pragma once

#include "verdict/statement.h"

namespace tallymesh::verdict {

struct Record {
  enum class Kind : uint8_t {
    kSelfContradiction,  // parties: the router
    kContradiction,      // the link's ends, upstream first
    kLinkVerdict,        // the author, then its neighbour (whose generation is not known)
    kPardon,             // the router, with its new generation
  };
  struct Party {
    RouterId id;
    uint32_t generation;
    std::string name;
  };

  Kind kind{};
  std::vector<Party> parties;
  uint32_t version = 0;  // of a link verdict
  Epoch epoch = 0;
  std::string detail;
  bool is_antedated = false;  // a link verdict that the ledger already held, from a later epoch
  pb::Record message;         // without any field that this version does not know

  // Empty unless it would prove what it claims, were its signatures good.
  static std::optional<Record> read(const pb::Record& message);
  bool is_authentic(const crypto::PublicKey& operator_key) const;

  // What it says, without the proof.
  Record gist() const { return {kind, parties, version, epoch}; }
  bool is_accusation() const { return kind == Kind::kSelfContradiction || kind == Kind::kContradiction; }
  bool says_lossy() const { return kind == Kind::kLinkVerdict && version % 2 == 1; }

  // Records with one key say the same, so the ledger keeps one of them.
  std::string key() const;
  std::string register_key() const;
  // For operators. The same at every router.
  std::string id() const;
};

// What all versions of one author's verdict on one link have at the start of their keys.
std::string register_key(RouterId author, uint32_t generation, RouterId neighbor);

// "accused:de:at": the verdict, then the routers' names by rising id.
std::string exclusion_id(std::string_view verdict, std::vector<Record::Party> parties);

}  // namespace tallymesh::verdict
