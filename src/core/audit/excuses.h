// No excuse is free. This router declares its own links `lossy` when excuses keep coming over them or the wire keeps
// failing, and `clean` after probation. It speaks of no other link, so a liar can hurt only paths through itself.
#pragma once

#include <map>
#include <set>

#include "tally/context.h"

namespace tallymesh::audit {

// When the packet that an excuse was made for was stamped, and when it was here.
struct Occasion {
  Instant stamped;
  Instant arrived;
};

class Excuses {
 public:
  explicit Excuses(tally::Context& context) : context_(context) {}

  // `path` leads from this router to the far end of the link that the excuse was made for. `why` is a literal.
  // The routers behind this one may have known of it for `waited`.
  void hold_against(std::span<const RouterId> path, Occasion occasion, std::string_view why, Duration waited = 0s);
  // For an excuse that a faulty asker can draw from a correct router, such as "busy". True if f other askers have
  // lately been given it as often by that router: then they cannot all be faulty.
  bool is_beyond_provoking(RouterId maker, RouterId asker);
  void poll();

 private:
  struct Grievance {
    std::set<Instant> stamps;  // neither is ever empty
    std::set<Instant> arrivals;
    std::string_view why;
    Instant act_at = Instant::max();
  };

  bool close_if_dead(RouterId neighbor);
  void act_on_grievances();
  bool may_have_hidden_a_failure(std::span<const RouterId> ends, Instant since) const;
  bool were_nearer_routers_up(std::span<const RouterId> path, Instant since) const;
  void declare(RouterId neighbor, std::string_view why);

  tally::Context& context_;
  // By the whole path: were two paths to one link counted together here, the router where they part would count less.
  std::map<Route, Grievance> grievances_;
  std::map<RouterId, std::map<RouterId, Occasions>> put_off_;  // by who made the excuse, and who asked
  Instant looked_at_{};
  Ticker period_{500ms};
};

}  // namespace tallymesh::audit
