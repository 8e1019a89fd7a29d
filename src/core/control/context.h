// What the parts of the audit share beyond a worker's context: the ledger, the link-state database and the neighbours.
#pragma once

#include "control/ledger/ledger.h"
#include "control/ledger/statement.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"
#include "dataplane/count/context.h"

namespace tallymesh::control {

struct Context : count::Context {
  Context(const wire::Self& self, const Clock& clock, crypto::Random& random, Counters& counters,
          link::Neighbors& neighbors, const routing::Topology& topology, verdict::Ledger& ledger, Duration interval)
      : Context(self, clock, random, counters, neighbors, topology, ledger, interval, {topology, ledger.excluded()}) {}
  // For a worker whose table is a copy.
  Context(const wire::Self& self, const Clock& clock, crypto::Random& random, Counters& counters,
          link::Neighbors& neighbors, const routing::Topology& topology, verdict::Ledger& ledger, Duration interval,
          boundary::Table table)
      : count::Context{.self = self,
                       .clock = clock,
                       .random = random,
                       .counters = counters,
                       .links = neighbors,
                       .table = table,
                       .keys = {self, clock, table.map},
                       .interval = interval},
        neighbors(neighbors),
        topology(topology),
        ledger(ledger) {}

  link::Neighbors& neighbors;
  const routing::Topology& topology;
  verdict::Ledger& ledger;
};

}  // namespace tallymesh::control
