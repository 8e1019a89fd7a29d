// No excuse is free. This router declares its own links `lossy` when excuses keep coming over them or the wire keeps
// failing, and `clean` after probation. It speaks of no other link, so a liar can hurt only paths through itself.
#pragma once

#include <map>

#include "audit/context.h"

namespace tallymesh::audit {

class Excuses {
 public:
  explicit Excuses(Context& context) : context_(context) {}

  // `path` leads from this router to the far end of the link that the excuse was made for.
  void hold_against(std::span<const RouterId> path, Instant occasion, std::string_view why);
  void poll();

 private:
  const verdict::Record* latest(RouterId neighbor) const;
  void watch_wire(const link::Link& link);
  void declare(RouterId neighbor, bool lossy, std::string_view why);

  Context& context_;
  std::map<Route, Occasions> occasions_;  // by the path to the link excused
  Ticker period_{500ms};
};

}  // namespace tallymesh::audit
