// What the operator has drained at this router: itself, or some of its links. A drain that is to last is kept on disk.
#pragma once

#include "routing/flooding.h"
#include "verdict/ledger.h"

namespace tallymesh {

class Drains {
 public:
  Drains(const link::Links& links, routing::Flooding& flooding, verdict::Ledger& ledger)
      : links_(links), flooding_(flooding), ledger_(ledger) {}

  void load(const std::map<std::string, std::string>& stored);
  // One that lasts goes on doing so until it is undone: a script that drains before a restart must not end it.
  void set_router(bool is_drained, bool lasts);
  // False if too many are drained already.
  bool set_link(RouterId neighbor, bool is_drained);
  bool does_router_last() const { return does_router_last_; }

  static constexpr size_t kMostLinks = 32;  // they must fit into an advertisement

 private:
  void save();

  const link::Links& links_;
  routing::Flooding& flooding_;
  verdict::Ledger& ledger_;
  bool does_router_last_ = false;
  std::set<RouterId> neighbors_;
};

}  // namespace tallymesh
