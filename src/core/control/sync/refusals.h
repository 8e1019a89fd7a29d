// A record that rests on a key which operator.pub lacks is a liar's forgery, or else a true verdict, and operator.pub
// is out of date. The record cannot show which. But a true one would come over every link, and a forgery only from its
// maker. So a link on which one was refused counts as carrying no records, and routers advertise such links.
//
// A router may lack a verdict if it has no other link, or f liars cannot account for those links. Unless it and a
// neighbour have histories, it must also hear half of its partition. A liar can hold up no other, and none with a way
// round it. But one that has proof that its operator.pub is out of date supposes no liar. That is its key's own
// retirement (retirements.h), or else the word of more than f routers that their files have retired more keys.
//
// Such a router says so, as does one without a history, which may be an old image. If the operator's key has ever been
// replaced, those who hear under half of their partition for its refusals cannot know what they lack, and wait too.
// That is its own word, which counts for nothing while it is convicted.
#pragma once

#include "control/flood/flooding.h"
#include "control/sync/ledger_sync.h"
#include "control/sync/mesh_size.h"

namespace tallymesh {

class Refusals {
 public:
  Refusals(const wire::Self& self, const Clock& clock, const link::Neighbors& links, verdict::Ledger& ledger,
           const verdict::LedgerSync& ledger_sync, routing::Flooding& flooding, const routing::Topology& topology,
           const MeshSize& size)
      : self_(self),
        clock_(clock),
        links_(links),
        ledger_(ledger),
        ledger_sync_(ledger_sync),
        flooding_(flooding),
        topology_(topology),
        size_(size) {}

  // After the ledger's.
  void load(const std::map<std::string, std::string>& stored);
  // The neighbour will send again whatever this router lacks.
  void open(RouterId neighbor);
  void on_refused(RouterId from, const pb::Record& message);
  void set_key_retired(bool is_retired);
  // The operator's word, on what has been refused so far.
  void overrule();
  // `has_heard_all`: every router's records have had time to come.
  void poll(bool was_absent, bool has_heard_all);

  bool may_lack_verdicts() const { return is_in_doubt_; }
  // The disk says that it may.
  bool has_note() const { return has_note_; }
  // Whether a neighbour that has sent nothing of that kind vouches for its ledger.
  bool has_voucher() const;
  // The neighbours whose records it refuses.
  const std::set<RouterId>& senders() const { return senders_; }
  // Those that enough neighbours hold convicted, by evidence that is refused here. That is no verdict, but routes
  // keep off them where they can.
  std::set<RouterId> convicted_elsewhere() const;
  // The routers that refuse records on their way here.
  const std::vector<RouterId>& blockers() const { return blockers_; }

 private:
  bool weigh(bool was_absent, bool has_heard_all);
  bool weigh_old_keys();
  bool is_key_old() const { return is_key_retired_ || proven_rotations_ > self_.operator_key.retired().size(); }
  size_t liars() const { return is_key_old() ? 0 : ledger_.f(); }
  bool may_have_old_key() const { return is_key_old() || !ledger_.has_history(); }
  void advertise();
  void survey();
  void set_in_doubt(bool is_in_doubt);

  const wire::Self& self_;
  const Clock& clock_;
  const link::Neighbors& links_;
  verdict::Ledger& ledger_;
  const verdict::LedgerSync& ledger_sync_;
  routing::Flooding& flooding_;
  const routing::Topology& topology_;
  const MeshSize& size_;
  std::set<RouterId> senders_;                                            // in their present sessions
  std::map<RouterId, std::set<std::pair<RouterId, uint32_t>>> convicts_;  // by sender, with their generations
  std::vector<RouterId> blockers_;
  std::vector<RouterId> old_blockers_;    // those that may have an old key, if that is a reason to wait
  std::set<RouterId> were_old_blockers_;  // and it has only been cut off from the rest since
  routing::Topology::Refused overruled_;
  size_t proven_rotations_ = 0;
  bool hears_too_few_ = false;  // under half of its partition
  bool is_certain_ = false;     // what is refused on its way here cannot be put down to liars
  bool was_certain_ = false;    // and it has only been cut off from the rest since
  bool is_key_retired_ = false;
  bool has_said_so_ = false;  // that it may have an old key
  bool is_in_doubt_ = false;
  bool has_note_ = false;
  std::optional<Instant> mapped_at_;  // until then, links that were syncing at the first doubt may not be in the map
  std::optional<uint64_t> surveyed_;  // the map's revision
  Ticker surveys_{500ms};
};

}  // namespace tallymesh
