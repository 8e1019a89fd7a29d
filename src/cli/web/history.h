// What `tally web` keeps from one view for the next, because routers do not: when each condition came and went, the
// last view that any router answered for, and that view's evidence. It sees only as often as a browser asks.
#pragma once

#include <deque>

#include "cli/incident/mesh.h"

namespace tallymesh::web {

class History {
 public:
  struct File {
    std::string name;
    std::string bytes;
  };

  // Dates the view's `conditions`, and adds those that have ended. If nobody was heard, it adds `last_known`.
  void complete(Json& view, const incident::Accounts& accounts);

  // Only of a verdict that the last known view offers it for, and only if the operator's key verifies it.
  std::optional<File> evidence(const std::string& id, const incident::Mesh& mesh) const;

 private:
  void follow(const Json& conditions, double now, bool ends_the_rest);

  std::map<std::string, Json> lasting_;  // by what tells one condition from another
  std::deque<Json> ended_;               // the oldest first
  Json last_known_;
  incident::Accounts proofs_;  // of that view: only its scrutiny
};

}  // namespace tallymesh::web
