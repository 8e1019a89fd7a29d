// What a router does as the operator's key is replaced, and about what it has refused for want of the latest.
//
// The operator's list of what a retired key has signed may have gaps, as when it was made from a backup. No verdict may
// fall by that, so a router also keeps the signatures that its own ledger took in while that key was good. Only the
// operator's word that they are a thief's ends that.
//
// A router stores the latest operator.pub that it has seen, so that no older file brings a retired key back.
#pragma once

#include "control/ledger/ledger.h"
#include "control/sync/forgeries.h"
#include "manage/event_writer.h"
#include "manage/orders.h"

namespace tallymesh {

// The key that a router starts with, given the one in its files.
wire::OperatorKey keeping_stored(const wire::OperatorKey& key, const std::map<std::string, std::string>& stored);

class KeyRotation {
 public:
  KeyRotation(wire::Self& self, verdict::Ledger& ledger, const routing::Topology& topology, EventWriter& event_writer)
      : self_(self), ledger_(ledger), topology_(topology), event_writer_(event_writer) {}

  // Loads the ledger, less what rests on a disowned signature, which it erases. Returns what Ledger::load() does.
  size_t load_ledger(const wire::OperatorKey& given, const std::map<std::string, std::string>& stored, bool is_whole);
  // The store was whole before that.
  bool has_lost_only_forgeries() const { return has_lost_only_forgeries_; }
  Forgeries& forgeries() { return forgeries_; }
  void tell_of_left_out(const Orders& orders);
  // Of each router whose new key has older terms than the one before had.
  void tell_of_old_terms();
  // Of the ledger and the map.
  wire::OperatorsWords held() const;
  // Whether a pardon names this key of a router's.
  bool is_revoked(std::string_view key) const;
  // This evidence with certificates that operator.pub lists, if it has others and the map has such. Only then can a
  // neighbour that has lost its disk believe it.
  std::optional<pb::Record> with_listed_certificates(const verdict::Record& record) const;

  // A neighbour sends each thing once in a session. So this returns the neighbours with which it takes a new one, to
  // get what was refused and this key may admit.
  std::set<RouterId> follow(const wire::OperatorKey& key);
  // True if it was given as the operator's, so that a later operator.pub may admit it.
  bool on_bad_signature(RouterId from, const pb::Control& message);
  void open(RouterId neighbor) { disbelieved_.erase(neighbor); }

 private:
  void find_what_is_amiss(const wire::OperatorKey& key);
  void tell_of_left_out(const std::set<std::string>& things);

  wire::Self& self_;
  verdict::Ledger& ledger_;
  const routing::Topology& topology_;
  EventWriter& event_writer_;
  Forgeries forgeries_{self_, ledger_, topology_};
  bool has_lost_only_forgeries_ = false;
  uint64_t certificates_seen_ = 0;
  wire::KeyNumbers told_of_;
  wire::OperatorKey listed_;        // as in operator.pub, without what only this router keeps
  crypto::Digest remembered_{};     // of the stored key
  std::set<RouterId> disbelieved_;  // neighbours that have passed on, in this session, what operator.pub refuses
};

}  // namespace tallymesh
