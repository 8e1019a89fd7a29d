// What the operator has drained at this router: itself, or some of its links. A drain that is to last is kept on disk.
// It is also advertised, and neighbours hand that back, so it outlasts a disk that is lost or put back.
// It belongs to one router of one mesh, and not to whoever is installed on that disk next.
#pragma once

#include "control/flood/flooding.h"
#include "control/ledger/ledger.h"
#include "manage/event_writer.h"

namespace tallymesh {

class Drains {
 public:
  Drains(const wire::Self& self, const Clock& clock, const link::Neighbors& links, routing::Flooding& flooding,
         verdict::Ledger& ledger, EventWriter& event_writer)
      : self_(self), clock_(clock), links_(links), flooding_(flooding), ledger_(ledger), event_writer_(event_writer) {}

  void load(const std::map<std::string, std::string>& stored);
  // Names this router as the owner of drains that have none. Not before a link is up: its files may be the wrong ones.
  void claim();
  // It may hold an advertisement of this router's own. That counts if it is later than the disk, except for what the
  // operator has changed since the start.
  void on_inventory(RouterId from, const pb::Inventory& inventory);
  void on_stored(RouterId by, uint64_t version) { stored_[by] = version; }
  // The neighbours that could hand back what lasts now.
  std::vector<RouterId> stored_by() const;
  // One that lasts goes on doing so until it is undone: a script that drains before a restart must not end it.
  void set_router(bool is_drained, bool lasts);
  // False if too many are drained already.
  bool set_link(RouterId neighbor, bool is_drained);
  bool does_router_last() const { return does_router_last_; }

  static constexpr size_t kMostLinks = 32;  // they must fit into an advertisement

 private:
  void recall(RouterId from, const pb::Signed& advertisement, uint32_t signed_under);
  bool is_confirmed(RouterId from, const pb::KeptDrains& kept);
  void advertise();
  void take(const pb::KeptDrains& kept);
  void save_change();
  void save();
  std::string own_name() const;
  std::string own_key() const;

  const wire::Self& self_;
  const Clock& clock_;
  const link::Neighbors& links_;
  routing::Flooding& flooding_;
  verdict::Ledger& ledger_;
  std::string owner_;  // of the first entry on the disk
  EventWriter& event_writer_;
  bool does_router_last_ = false;
  std::set<RouterId> neighbors_;
  uint64_t version_ = 0;                            // 0 if nothing was ever kept
  uint64_t found_version_ = 0;                      // the latest from before this start, on the disk or at a neighbour
  uint32_t found_generation_ = 0;                   // the key of that one, if it is known
  bool is_adopted_ = false;                         // they are advertised as the present key's
  std::map<RouterId, std::string> of_earlier_key_;  // the drains that each neighbour has handed back
  std::set<RouterId> heard_;                        // since the start
  std::map<RouterId, uint64_t> stored_;             // the version that each neighbour has stored

  std::optional<BootId> saved_in_;  // the last change. A restore that is noticed begins another boot

  // The operator's commands since this start.
  bool is_given_a_drain_ = false;
  std::optional<bool> given_router_;  // whether it lasts
  std::map<RouterId, bool> given_links_;
};

}  // namespace tallymesh
