// What the parts of the audit share beyond what both planes have: the ledger, the link-state database, the neighbours
// and the worker's counts.
#pragma once

#include "boundary/context.h"
#include "boundary/counts.h"
#include "control/ledger/ledger.h"
#include "control/ledger/statement.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"

namespace tallymesh::control {

struct Context : boundary::Context {
  Context(const wire::Self& self, const Clock& clock, crypto::Random& random, Counters& counters,
          link::Neighbors& links, boundary::Remote<boundary::Counts> counts, const routing::Topology& topology,
          verdict::Ledger& ledger, Duration interval)
      : boundary::Context{self, clock, random, counters, {topology, ledger.excluded()}, interval, links.dead_time()},
        links(links),
        counts(counts),
        topology(topology),
        ledger(ledger) {}

  link::Neighbors& links;
  boundary::Remote<boundary::Counts> counts;
  const routing::Topology& topology;
  verdict::Ledger& ledger;

  bool is_steady_since(RouterId a, RouterId b, Instant since) const { return is_steady_by(links, a, b, since); }
};

}  // namespace tallymesh::control
