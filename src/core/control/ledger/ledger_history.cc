// The entry which says that a store has held a mesh's history: "EPOCH MESH". The mark proves a commit of the store, and
// so proves that name too. A mesh is named by its operator's first key, which every later operator.pub lists.
#include <fmt/format.h>

#include "control/ledger/ledger.h"

namespace tallymesh::verdict {
namespace {

std::string mesh_of(const wire::Self& self) { return fmt::format("{:02x}", fmt::join(self.operator_key.first(), "")); }

}  // namespace

// Stores of earlier releases name no mesh. They are taken for this one's, unless their records say otherwise.
void Ledger::load_history(const std::map<std::string, std::string>& stored, bool is_whole) {
  const auto entry = stored.find(std::string(kHistoryKey));
  const bool has_entry = entry != stored.end();
  const bool is_named = has_entry && entry->second.find(' ') != std::string::npos;
  const bool is_foreign = is_named && !entry->second.ends_with(mesh_of(self_));
  has_history_ = is_whole_ = is_whole && !is_torn_ && !is_foreign;
  had_history_ = !is_foreign && (has_entry || !spent_.empty());
  if (has_history_ && !is_named) store_history();
}

// The listener writes first: a mark that is left from before proves the store whole as soon as these two are written.
void Ledger::set_has_history() {
  has_history_ = true;
  listener_.on_history();
  if (std::exchange(is_torn_, false)) store_aside(kTornKey, "");
  store_history();
}

void Ledger::store_history() { store_aside(kHistoryKey, fmt::format("{} {}", clock_.epoch(), mesh_of(self_))); }

}  // namespace tallymesh::verdict
