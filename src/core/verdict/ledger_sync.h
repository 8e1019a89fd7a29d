// Spreads durable records to neighbours, and tells a link when its two ends hold the same ledger.
#pragma once

#include <set>

#include "link/links.h"
#include "verdict/ledger.h"

namespace tallymesh::verdict {

class LedgerSync {
 public:
  // Returns null for a router that is not known.
  using CertificateOf = std::function<const wire::Certificate*(RouterId)>;

  LedgerSync(Ledger& ledger, link::Links& links, const Clock& clock, Counters& counters, CertificateOf certificate_of)
      : ledger_(ledger),
        links_(links),
        clock_(clock),
        counters_(counters),
        certificate_of_(std::move(certificate_of)) {}

  // Starts afresh with this neighbour, and adds our records to the inventory for it.
  void open(RouterId neighbor, pb::Inventory& inventory);
  void on_inventory(RouterId from, const pb::Inventory& inventory);
  void on_ledger_sent(RouterId from);
  void on_record(RouterId from, const pb::Control& message);
  void on_record_request(RouterId from, const std::string& key);

  // For a neighbour that has shown itself faulty by its own late verdicts. Agreement is owed only across correct
  // routers, so for a while we take no link verdict from it that could come too late for anyone.
  void distrust(RouterId neighbor);

  void announce(const Record& record, RouterId except);
  void poll();

 private:
  enum class Form : uint8_t { kAbridged, kWhole };
  struct Peer {
    std::map<std::string, Form> owed;  // by key: a record that changes while it waits is sent once
    bool owes_end_mark = false;
    std::optional<uint64_t> level_at;  // the ticket that makes all of its ledger durable here
  };

  struct Distrust {
    Instant until;
    std::set<std::string> put_off;  // keys, to ask for again in case it was only slow
  };

  void owe_to_all(const Record& record, std::optional<RouterId> except);
  void announce_antedated();
  void request(RouterId neighbor, const std::string& key);
  bool put_off(RouterId from, const pb::Record& message);
  void end_distrust();
  void offer_again_if_early(const Record& record);
  std::optional<pb::Record> complete(pb::Record record) const;
  bool serve(link::Link& link, Peer& peer);

  Ledger& ledger_;
  link::Links& links_;
  const Clock& clock_;
  Counters& counters_;
  CertificateOf certificate_of_;
  std::map<RouterId, Peer> busy_;  // peers with something still to do
  std::map<RouterId, Distrust> distrusted_;
  std::set<std::pair<Epoch, std::string>> repeats_;
  // An author can sign each version for twenty epochs in turn. Passed on as they come, those would overrun the work
  // that a neighbour does for us, and our traces would wait behind them.
  std::map<std::string, Epoch> antedated_;  // by key
  Budget antedatings_{limits::kPublicKeyWorkPerLink / 5, limits::kPublicKeyWorkPerLink / 5};
};

}  // namespace tallymesh::verdict
