// The two things that the operator's key signs: certificates and pardons.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "crypto/keys.h"
#include "wire/circuit.h"
#include "wire/messages.pb.h"

namespace tallymesh {

// The fields of pb::Certificate, which says what each means.
struct CertificateTerms {
  struct Link {
    RouterId neighbor{};
    std::string name;
    uint32_t cost = 1;
    uint64_t capacity_bps = 0;
    std::vector<wire::Circuit> circuits{};
  };
  RouterId id{};
  std::string name;
  crypto::PublicKeys keys{};
  uint32_t generation = 1;
  uint32_t serial = 1;
  uint32_t max_adjacent = 2;
  uint32_t max_compromised = 1;
  std::vector<Link> links;
  std::vector<std::string> prefixes;
  std::string site;
  std::optional<double> lat;
  std::optional<double> lon;
  uint32_t mesh_size = 0;
  uint32_t next_id = 0;
  std::vector<pb::Certificate::Withdrawal> withdrawals{};
  std::vector<std::string> more_specifics{};
  std::vector<std::string> successors{};
  std::vector<std::string> source_prefixes{};
  pb::Certificate::SourceCheck source_check = pb::Certificate::REPORT;
};

// Without its identity, which is signed too.
pb::Certificate certificate_of(const CertificateTerms& terms);
pb::Signed issue_certificate(const CertificateTerms& terms, const crypto::SecretKey& operator_key);

// The same certificate for a new key, with the next generation and serial.
pb::Signed rekey_certificate(pb::Certificate old, const crypto::PublicKeys& keys,
                             const crypto::SecretKey& operator_key);

// A hash of it, less its key, and what changes with no edit of its own entry in the mesh file.
std::string terms_in(pb::Certificate certificate);

// A pardon counts from a little after its making, so that no router need skip an epoch if it is submitted at once.
inline constexpr auto kPardonLead = 5s;

// By id, the generations of routers' keys.
using Generations = std::map<uint32_t, uint32_t>;

// Kills every key of this router that is older than the one in `current`, and all evidence that names them. With an
// empty certificate it kills none. pb::Pardon says what the others mean.
pb::Signed issue_pardon(const pb::Certificate& current, MeshTime now, const crypto::SecretKey& operator_key,
                        const Generations& upheld, const Generations& lifted = {}, const std::string& revoked_key = {},
                        const std::string& terms = {});

}  // namespace tallymesh
