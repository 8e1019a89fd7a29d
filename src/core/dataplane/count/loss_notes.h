// What a router adds to a passing report: the missing packets that its own queue dropped, and whether it saw the link
// before it full. Together, a note and its far end's word are what makes a loss normal.
// It also says how loaded its next link is, if that is nearly full: the ingress sets its prices by that.
#pragma once

#include "base/hash_map.h"
#include "dataplane/count/context.h"
#include "wire/report.h"

namespace tallymesh::count {

class LossNotes {
 public:
  explicit LossNotes(Context& context) : context_(context) {}

  void on_overflow(const wire::RouteHeader& header);

  // Empty if this router has nothing to change; else the whole new frame.
  Buffer annotate(const wire::Report& report, Bytes frame, size_t position);

  void poll();

 private:
  struct Dropped {
    Ranges sequences;
    Instant last;
  };
  using Key = std::pair<Route, wire::RunId>;

  Ranges take_dropped(const wire::Report& report);
  wire::OfferedLoad load_toward(RouterId neighbor);
  void average_loads();

  Context& context_;
  HashMap<Key, Dropped> dropped_;
  size_t ranges_ = 0;
  HashMap<RouterId, double> usual_loads_;  // by neighbour
  Instant averaged_ = context_.clock.now();
  Ticker averages_{limits::kLoadMemory / 2};
  Ticker sweeps_{1s};
};

}  // namespace tallymesh::count
