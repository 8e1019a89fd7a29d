// What the parts of the audit share: who we are, the time, and our view of the mesh.
#pragma once

#include "base/clock.h"
#include "link/links.h"
#include "routing/topology.h"
#include "verdict/ledger.h"

namespace tallymesh::audit {

struct Context {
  const wire::Self& self;
  const Clock& clock;
  Counters& counters;
  link::Links& links;
  const routing::Topology& topology;
  verdict::Ledger& ledger;
  Duration interval;
};

}  // namespace tallymesh::audit
