// Any router that is asked may lie, and those that are asked may all be liars. So blame is believed only on what is
// signed: evidence that verifies under the operator's key, that no pardon voids, and that holds at the mesh's f.
#pragma once

#include <mutex>

#include "cli/incident/accounts.h"
#include "control/ledger/excluded_set.h"
#include "operator/control_client.h"

namespace tallymesh::incident {

// The operator's pardons and certificates. No liar can forge one, and one correct router hands over all that matter.
class Credentials {
 public:
  // `folder` holds the key: a router's own, or the one that `tally keygen` wrote. What it has counts too.
  Credentials(const wire::OperatorKey& key, std::filesystem::path folder);

  // A router's answer to the command of that name. Safe from several threads.
  void add(const Json& reply);
  // A router's certificate.
  void add(const pb::Signed& certificate);
  // The certificate that the operator's folder has for this router, if any.
  void look_up(const std::string& router);

  const verdict::Records& pardons() const { return pardons_; }
  const verdict::Records& handed_over() const { return handed_over_; }  // those that a router has shown
  // The largest f in the latest certificates.
  std::optional<size_t> most_compromised() const;
  // The routers whose f is larger than another's: the largest first, and no more than liars can have shown.
  std::vector<uint32_t> with_larger_f() const;
  // Whether it gives an id with the name of just those routers whose names later ones have taken.
  bool tells_namesakes_apart(const Proof& proof) const;

 private:
  const verdict::Record* add_pardon(const pb::Signed& envelope);  // null unless it is the operator's
  std::string add_certificate(const pb::Signed& envelope);        // the name in it, if it is the operator's

  wire::OperatorKey key_;
  std::filesystem::path folder_;
  std::mutex mutex_;
  verdict::Records pardons_;
  verdict::Records handed_over_;
  std::map<RouterId, std::pair<uint32_t, size_t>> serial_and_f_;
  std::map<std::string, RouterId> highest_ids_;  // by name
};

// Fetches from each router the evidence for the blame that it holds or remembers, and keeps it for the next time.
class Docket {
 public:
  Docket(const Names& routers, std::optional<wire::OperatorKey> key);

  // Safe from several threads, for different routers. One that makes up verdicts is soon asked no more. Throws
  // Unreachable if it fell silent: that is no sign that it has no evidence.
  void fetch(const Account& account, const ControlClient& client);
  // Without credentials, nothing is proven.
  Scrutiny scrutinise(const std::vector<Account>& heard, Credentials* credentials);

 private:
  struct Offer {
    std::string version;  // of the verdict that it was fetched for; empty if that had ended
    std::shared_ptr<const Proof> proof;
  };
  std::shared_ptr<const Proof> read(std::string bytes, const std::string& id);

  std::optional<wire::OperatorKey> key_;
  std::map<std::string, std::map<std::string, Offer>> offers_;  // by router, then by id
  std::mutex mutex_;
  std::map<std::pair<std::string, crypto::Digest>, std::weak_ptr<const Proof>> known_;  // most hand over the same
};

}  // namespace tallymesh::incident
