// Before a pardon, the operator's tool must know that no conviction is out of its sight. No map shows that: links look
// up for a while after a pause, and a relay may hold a record back. So a router advertises the tool's fresh number, and
// every router that sees it floods a signed answer with the convictions that it holds. No clock is involved.
#pragma once

#include "routing/flooding.h"

namespace tallymesh {

class Muster {
 public:
  Muster(const wire::Self& self, const Clock& clock, Counters& counters, link::Links& links,
         const routing::Topology& topology, routing::Flooding& flooding, const verdict::ExcludedSet& excluded)
      : self_(self),
        clock_(clock),
        counters_(counters),
        links_(links),
        topology_(topology),
        flooding_(flooding),
        excluded_(excluded) {}

  // Those that have come so far, to this router's latest muster.
  std::vector<pb::Signed> answers() const;

  void open(RouterId neighbor);
  void on_answer(RouterId from, const pb::Signed& envelope);
  void poll();

 private:
  // For one session. It is sent only our own answer until it shows, by one of its own, that it would take the rest.
  struct Peer {
    bool is_greeted = false;
    bool has_joined = false;
    size_t sent = 0;
  };
  struct Round {
    uint64_t number = 0;
    Instant end;
    std::vector<pb::Signed> answers;  // our own first; none after the end
    std::set<RouterId> answered;
    std::map<RouterId, Peer> peers;
  };

  void join(RouterId caller, uint64_t call);
  void serve(Round& round, const link::Link& link);

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  link::Links& links_;
  const routing::Topology& topology_;
  routing::Flooding& flooding_;
  const verdict::ExcludedSet& excluded_;
  std::map<RouterId, Round> rounds_;  // by caller
  std::map<RouterId, Budget> allowances_;
};

}  // namespace tallymesh
