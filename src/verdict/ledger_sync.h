// Spreads durable records to neighbours, and tells a link when its two ends hold the same ledger.
#pragma once

#include <set>

#include "link/links.h"
#include "verdict/ledger.h"

namespace tallymesh::verdict {

class LedgerSync {
 public:
  LedgerSync(Ledger& ledger, link::Links& links, const Clock& clock) : ledger_(ledger), links_(links), clock_(clock) {}

  // Starts afresh with this neighbour, and adds our records to the inventory for it.
  void open(RouterId neighbor, pb::Inventory& inventory);
  void on_inventory(RouterId from, const pb::Inventory& inventory);
  void on_ledger_sent(RouterId from);

  void announce(const Record& record, RouterId except);
  void poll();

 private:
  struct Peer {
    std::set<std::string> owed;  // keys: a record that changes while it waits is sent once
    bool owes_end_mark = false;
    std::optional<uint64_t> level_at;  // the ticket that makes all of its ledger durable here
  };

  bool serve(link::Link& link, Peer& peer);

  Ledger& ledger_;
  link::Links& links_;
  const Clock& clock_;
  std::map<RouterId, Peer> busy_;  // peers with something still to do
  std::set<std::pair<Epoch, std::string>> repeats_;
};

}  // namespace tallymesh::verdict
