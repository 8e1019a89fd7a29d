// What a router does as the operator's key is replaced, and about what it has refused for want of the latest.
#include <fmt/format.h>

#include "router/held_signatures.h"
#include "router/parts.h"

namespace tallymesh {

void Router::Parts::follow_operator(const wire::OperatorKey& key) {
  if (key.retired().empty()) return;
  self.operator_key = keeping_held(key, ledger).keeping(self.operator_key.kept());
  if (const auto ids = left_out_by(key, ledger); !ids.empty()) {
    journal.note("alarm", fmt::format("operator.pub lacks signatures of a retired key that {} needs to be believed "
                                      "elsewhere: give the evidence or pardon to `tally key keep`",
                                      fmt::join(ids, ", ")));
  }
}

// A neighbour sends each thing once in a session. So where something was refused, it takes a new session to get it.
void Router::Parts::reload_operator(const wire::OperatorKey& key) {
  const bool is_rotated = key.current() != self.operator_key.current();
  const bool is_wider = is_rotated || !std::ranges::includes(self.operator_key.kept(), key.kept());
  follow_operator(key);
  if (is_rotated) orders.check_again();
  if (!is_wider) return;
  is_reloading_ = true;
  for (const RouterId neighbor : std::exchange(disbelieved_, {})) {
    if (link::Link* link = links.find(neighbor)) link->close("the new operator.pub may admit what was refused here");
  }
  is_reloading_ = false;
}

bool Router::Parts::on_control(RouterId from, pb::Control& message) {
  const auto refusals = [&] { return counters.rejects[static_cast<size_t>(Reject::kBadSignature)]; };
  const bool needs_operator = message.has_record() || message.has_certificate() || message.has_order();
  const uint64_t before = refusals();
  const bool asker_pays = dispatch(from, message);
  const bool is_first_refusal = needs_operator && refusals() > before && disbelieved_.insert(from).second;
  if (is_first_refusal && !self.operator_key.retired().empty()) {
    journal.note("alarm", fmt::format("it refuses a signature that {} has passed on, and may so lack a verdict: see "
                                      "`tally agree`, and whether another router's alarm asks for `tally key keep`",
                                      topology.name_of(from)));
  }
  return asker_pays;
}

}  // namespace tallymesh
