// The folder that `tally keygen` writes. It is the operator's only state, so keep it safe:
//
//   operator.key, operator.pub
//   operator.key.retired-N    after a rotation, until the operator deletes it
//   signed    the id of each signature of this key's, which a rotation will keep
//   routers/NAME/{tallyd.yaml, operator.pub, router.cert}    to be copied to that router
//   routers/NAME/router.key    likewise, unless the router has made its own. It may be deleted here
//   routers/NAME/mesh.roster    likewise, in a large mesh: see roster_file.h
//   pardons/NAME-GENERATION.pardon
//   pardons/convictions.EPOCH.pardon    one that kills no key
//   unfinished    only after a run that failed: the routers that it had yet to name
#pragma once

#include <filesystem>
#include <map>

#include "wire/operator_key.h"

namespace tallymesh {

// All may throw BadInput.
class KeyFolder {
 public:
  using Certificates = std::map<std::string, pb::Certificate>;

  // It has no operator's key, and shows no sign of ever having had one.
  static bool is_new(const std::filesystem::path& path);
  static void create(const std::filesystem::path& path, const std::optional<std::string>& passphrase = std::nullopt);
  // For a key that is new. One of release 0.1.0 has signed things before any was noted.
  static void begin_notes(const std::filesystem::path& path);
  static bool has_whole_notes(const std::filesystem::path& path);
  // By its operator.key, or if that is kept elsewhere, its operator.pub.
  static wire::OperatorKey public_key_of(const std::filesystem::path& path);

  // By its operator.key.
  explicit KeyFolder(const std::filesystem::path& path);
  // By this key, for work that signs nothing.
  KeyFolder(std::filesystem::path path, wire::OperatorKey key);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path home(const std::string& router) const { return path_ / "routers" / router; }
  const wire::OperatorKey& key() const { return key_; }

  // By name. Routers that have left the mesh file stay, so that their ids are never given to others.
  const Certificates& issued() const { return issued_; }
  const pb::Certificate& issued_to(const std::string& router) const;
  const pb::Signed& envelope_of(const std::string& router) const { return envelopes_.at(router); }
  uint32_t next_serial() const;
  // The generation before which all its keys are dead. It is past the certificate's if that has come from a backup.
  uint32_t pardoned(const std::string& router) const;

  // Only the certificate says which id and generation a key has, so a router that lacks it must not pass for a new one.
  void require_certificate(const std::string& router) const;
  // Another name makes another router, whose key would be written over this one's.
  void require_own_home(const std::string& router) const;

  // Asks for the passphrase, if there is one. What it signs must be noted before it is written anywhere.
  const crypto::SecretKey& signer();
  void note(const wire::SignatureIds& signatures) const;
  wire::SignatureIds noted() const;
  // Does both, for a single message.
  pb::Signed sign(const google::protobuf::Message& message);

 private:
  std::filesystem::path path_;
  wire::OperatorKey key_;
  Certificates issued_;
  std::map<std::string, pb::Signed> envelopes_;
  std::map<std::string, uint32_t> pardoned_;
  std::optional<crypto::SecretKey> signer_;
};

// A certificate has two: its identity is signed apart.
wire::SignatureIds signatures_of_certificate(const pb::Signed& envelope);

}  // namespace tallymesh
