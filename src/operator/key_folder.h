// The folder that `tally keygen` writes. It is the operator's only state, so keep it safe:
//
//   operator.key, operator.pub
//   operator.key.retired-N    after a rotation, until the operator deletes it
//   signed    the id of each signature of this key's, which a rotation will keep
//   copied    the ids of certificates that were found here, and signed elsewhere: by a later folder, or by a thief.
//             Also those that this folder has signed for the keys in them
//   certified    each router's key that it has certified, with the name and the generation
//   routers/NAME/{tallyd.yaml, operator.pub, router.cert}    to be copied to that router
//   routers/NAME/router.key    likewise, unless the router has made its own. It may be deleted here
//   routers/NAME/mesh.roster    likewise, in a large mesh: see roster_file.h
//   pardons/NAME-GENERATION.pardon
//   pardons/convictions.EPOCH.pardon    one that kills no key
//   rotating    from a rotation until every router is known to have the new key. Nothing is signed meanwhile
//   unfinished    only after a run that failed: the routers that it had yet to name
//   .change    only after a command that was cut short: see locked_folder.h
#pragma once

#include <filesystem>
#include <map>

#include "operator/locked_folder.h"
#include "wire/operator_key.h"

namespace tallymesh {

// It is locked for as long as this lives, and what this says of it is as of then. All may throw BadInput.
class KeyFolder {
 public:
  using Certificates = std::map<std::string, pb::Certificate>;
  static constexpr std::string_view kRotating = "rotating";

  // It has no operator's key, and shows no sign of ever having had one.
  static bool is_new(const std::filesystem::path& path);
  // Makes the key of a folder that is new.
  static KeyFolder create(LockedFolder files, const std::optional<std::string>& passphrase = std::nullopt);
  static bool has_whole_notes(const std::filesystem::path& path);
  static bool is_rotating(const std::filesystem::path& path) { return exists(path / kRotating); }
  // By its operator.key, or if that is kept elsewhere, its operator.pub.
  static wire::OperatorKey public_key_of(const LockedFolder& files);
  // For work that signs nothing.
  static KeyFolder without_secret(const std::filesystem::path& path);

  // By its operator.key.
  explicit KeyFolder(const std::filesystem::path& path) : KeyFolder(LockedFolder(path)) {}
  // Or by this key.
  explicit KeyFolder(LockedFolder files, const std::optional<wire::OperatorKey>& key = std::nullopt);

  const std::filesystem::path& path() const { return files_.path(); }
  std::filesystem::path home(const std::string& router) const { return path() / "routers" / router; }
  std::filesystem::path pardon_file(const pb::Pardon& pardon) const;
  const wire::OperatorKey& key() const { return key_; }

  // By name. Routers that have left the mesh file stay, so that their ids are never given to others.
  const Certificates& issued() const { return issued_; }
  const pb::Certificate& issued_to(const std::string& router) const;
  const pb::Signed& envelope_of(const std::string& router) const { return envelopes_.at(router); }
  uint32_t next_serial() const;
  // None of its neighbours' certificates has a link to it any longer.
  bool has_left(const pb::Certificate& router) const;
  // Those that have neither left nor been retired.
  std::vector<const pb::Certificate*> members() const;
  // Those that are not retired, and have a link to a router whose certificate the folder lacks.
  std::vector<const pb::Certificate*> with_unknown_neighbors() const;
  // The latest of the members', which has the mesh's present k and f. Null if there is none.
  const pb::Certificate* newest() const;
  // The pardons that it has signed for routers to which it gave no new key.
  wire::SignatureIds retirements() const;
  // The generation before which all its keys are dead. It is past the certificate's if that has come from a backup.
  uint32_t pardoned(const std::string& router) const;

  // Only the certificate says which id and generation a key has, so a router that lacks it must not pass for a new one.
  void require_certificate(const std::string& router) const;
  // Another name makes another router, whose key would be written over this one's.
  void require_own_home(const std::string& router) const;

  // A folder cannot know that it is a backup, but later terms in the certificates that routers hold show it.
  // `rekeyed` is a router whose terms it has just copied under a new serial, so that only the notes can show that.
  void require_no_later_terms(const std::vector<pb::Signed>& held, const std::string& rekeyed = {}) const;

  // The router that had this key, if a pardon has revoked it. With the signer, it also finds a key that `certified`
  // lacks.
  std::optional<std::string> revoked_from(const crypto::PublicKeys& keys, const crypto::SecretKey& signer) const;

  // Asks for the passphrase, if there is one. What it signs must be noted.
  const crypto::SecretKey& signer();
  void note(const pb::Signed& envelope) { to_note_.insert(wire::signature_id(envelope)); }
  void note_certificate(const pb::Signed& envelope);
  // For another certificate of the key that the router has now. It is the folder's own only if that key is.
  void note_renewal(const pb::Signed& envelope);
  // For the one that is in its home, which may have been copied in.
  void note_present_certificate(const std::string& router);
  wire::SignatureIds noted() const { return ids_in("signed"); }
  wire::SignatureIds copied() const { return ids_in("copied"); }
  // For a key that is new. One of release 0.1.0 has signed things before any was noted.
  void begin_notes();

  // Nothing is written before commit(), which writes the notes too.
  LockedFolder& files() { return files_; }
  void commit();
  // Signs, notes and commits a single message.
  pb::Signed sign(const google::protobuf::Message& message);

 private:
  using CertifiedKeys = std::set<std::tuple<std::string, std::string, uint32_t>>;  // key in hex, name, generation

  CertifiedKeys certified() const;
  wire::SignatureIds ids_in(const char* file) const;
  void put_ids(const char* file, const wire::SignatureIds& ids);

  LockedFolder files_;
  wire::OperatorKey key_;
  Certificates issued_;
  std::map<std::string, pb::Signed> envelopes_;
  std::map<std::string, uint32_t> pardoned_names_;  // also those of earlier routers of each name
  std::map<std::string, uint32_t> pardoned_;
  std::optional<crypto::SecretKey> signer_;
  wire::SignatureIds to_note_;
  wire::SignatureIds found_;
  std::map<crypto::Digest, wire::SignatureIds> renewals_;  // by the identity that they renew
  CertifiedKeys newly_certified_;
  bool begins_notes_ = false;
  mutable std::optional<std::pair<CertifiedKeys, wire::SignatureIds>> notes_;  // as read by revoked_from()
};

// Of one router. A new key from a backup has the higher serial, and the earlier terms.
bool has_later_terms(const pb::Certificate& one, const pb::Certificate& other);

// A certificate has two: its identity is signed apart.
wire::SignatureIds signatures_of_certificate(const pb::Signed& envelope);

}  // namespace tallymesh
