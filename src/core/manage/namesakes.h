// An operator's folder that has come back from a backup may give a removed router's name to a new one. Ids only grow,
// so the name belongs to the highest that has it. A verdict on the earlier router shows its id too, as in "oslo#7".
#pragma once

#include "base/pacing.h"
#include "control/ledger/ledger.h"
#include "control/routing/topology.h"

namespace tallymesh {

// The certificate of a later router with that name. Null if there is none.
const wire::Certificate* namesake_of(RouterId router, const std::string& name, const routing::Topology& topology);

// The same for a router in a verdict. If that is blame, and the later router has not been reached, the certificate of
// one of its neighbours will do, or one that was kept from before a restart.
const wire::Certificate* proof_of_namesake(const verdict::Exclusion& exclusion, const verdict::Record::Party& router,
                                           const routing::Topology& topology);

std::string name_with_id(const verdict::Record::Party& router);

// With the names that an operator is to see, and the id that they make.
std::pair<std::string, verdict::Exclusion> as_shown(verdict::Exclusion exclusion, const routing::Topology& topology);

// Into an event or a status's exclusion, whose fields for it have the same names.
template <typename Message>
void describe_verdict(const verdict::Exclusion& exclusion, const routing::Topology& topology, Message& out) {
  const auto [id, shown] = as_shown(exclusion, topology);
  out.set_id(id);
  out.set_verdict(std::string(verdict::name_of(exclusion.verdict)));
  out.set_detail(exclusion.detail);
  for (const auto& router : shown.routers) {
    out.add_routers(router.name);
    out.add_ids(number(router.id));
    if (is_blame(exclusion.verdict)) out.add_generations(router.generation);
  }
}

// Keeps those proofs on the disk for as long as the blame stands, since the blame is there too, and the map is not.
class NamesakeStore {
 public:
  NamesakeStore(routing::Topology& topology, verdict::Ledger& ledger) : topology_(topology), ledger_(ledger) {}

  void load(const std::map<std::string, std::string>& stored, const wire::OperatorKey& operator_key);
  void on_blame_changed() { certificates_seen_.reset(); }
  void poll(Instant now);

 private:
  routing::Topology& topology_;
  verdict::Ledger& ledger_;
  std::string entry_;  // as on the disk
  std::optional<uint64_t> certificates_seen_;
  Ticker searches_{200ms};
};

}  // namespace tallymesh
