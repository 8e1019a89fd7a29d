// What a router adds to a passing report: the missing packets that its own queue dropped, and whether it saw the link
// before it full. Together, a note and its far end's word are what makes a loss normal.
// It also says if its next link is swamped: a fair queue drops nothing of a small ingress, which would never know.
#pragma once

#include <map>
#include <set>

#include "base/hash_map.h"
#include "tally/context.h"
#include "wire/report.h"

namespace tallymesh::tally {

class LossNotes {
 public:
  explicit LossNotes(Context& context) : context_(context) {}

  void on_overflow(const wire::Stamp& stamp);

  // Empty if this router has nothing to change; else the whole new frame.
  Buffer annotate(const wire::Report& report, Bytes frame, size_t position);

  void poll();

 private:
  struct Dropped {
    Ranges sequences;
    Instant last;
  };
  struct Passed {
    uint64_t sent = 0;
    uint64_t dropped = 0;
  };
  using Key = std::pair<Route, wire::RunId>;

  Ranges take_dropped(const wire::Report& report);
  void find_swamped_links();

  Context& context_;
  HashMap<Key, Dropped> dropped_;
  size_t ranges_ = 0;
  std::map<RouterId, Passed> passed_;  // each link's counts at the last sweep
  std::set<RouterId> swamped_;
  Ticker sweeps_{1s};
};

}  // namespace tallymesh::tally
