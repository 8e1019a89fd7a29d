// Learns from the neighbours that this router's memory was rolled back, where its host does not report that.
//
// A session ends when its two ends remember different datagrams. Either end may be the one to notice, so it tells the
// other in the next session. That is a single neighbour's word, or its own rollback. Starting afresh resets all links
// and forgets all debits, which a dropper would welcome, so it takes more than f neighbours at once.
#pragma once

#include <map>

#include "control/neighbor/neighbors.h"

namespace tallymesh {

class Rollbacks {
 public:
  Rollbacks(const wire::Self& self, const Clock& clock, link::Neighbors& links)
      : self_(self), clock_(clock), links_(links) {}

  // We have noticed it, in a session with that boot of the neighbour.
  void on_disagreement(RouterId neighbor, BootId its_boot);
  void open(RouterId neighbor);
  // The neighbour has noticed it.
  void on_word(RouterId neighbor, BootId our_boot);

  // Of this boot, so that no word counts twice.
  bool is_witnessed_by_more_than(size_t f) const;

 private:
  struct Word {
    BootId about;
    Instant when;
  };

  const wire::Self& self_;
  const Clock& clock_;
  link::Neighbors& links_;
  std::map<RouterId, Word> heard_;
  std::map<RouterId, Word> owed_;
};

}  // namespace tallymesh
