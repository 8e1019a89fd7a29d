// Before a pardon, the operator's tool must know that no conviction is out of its sight. No map shows that: links look
// up for a while after a pause, and a relay may hold a record back. So a router advertises the tool's fresh number, and
// every router that sees it signs an answer with the convictions that it holds. No clock is involved.
//
// Answers go along shortest paths to the caller. It then advertises whose are missing, and only those are flooded. So a
// liar on the way can only delay them.
#pragma once

#include "control/flood/flooding.h"
#include "control/ledger/ledger.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/route_table.h"

namespace tallymesh {

class ConvictionPoll {
 public:
  ConvictionPoll(const wire::Self& self, const Clock& clock, Counters& counters, link::Neighbors& links,
                 routing::Flooding& flooding, routing::RouteTable& table, verdict::Ledger& ledger)
      : self_(self),
        clock_(clock),
        counters_(counters),
        links_(links),
        topology_(table.topology()),
        flooding_(flooding),
        table_(table),
        ledger_(ledger) {}

  void load(const std::map<std::string, std::string>& stored);
  // A tool repeats this for as long as it wants answers. False if it must wait: another tool's conviction poll is under
  // way, or the other routers would not answer one more yet.
  bool request(uint64_t call);

  // Those that have come so far, to this router's latest conviction poll.
  std::vector<pb::Signed> answers() const;

  void open(RouterId neighbor);
  Rejection on_answer(RouterId from, const pb::Signed& envelope);
  void poll();

 private:
  // For one session. It is sent only our own answer until it shows, by one of its own, that it would take the rest.
  struct Peer {
    bool is_greeted = false;
    bool has_joined = false;
    size_t served = 0;  // answers that were sent, or were not for it
  };
  struct Answer {
    RouterId router;
    pb::Signed envelope;
  };
  struct Round {
    uint64_t number = 0;
    Instant end;
    std::vector<Answer> answers;  // our own first; none after the end
    std::set<RouterId> answered;
    RouterId next_hop = kAnyRouter;  // toward the caller
    Instant last_answer;
    std::string missing;  // the first that the caller has advertised
    std::map<RouterId, Peer> peers;
  };

  TokenBucket& allowance_of(RouterId caller);
  void note_calls(size_t calls);
  void join(RouterId caller, uint64_t call);
  void call_for_missing(Round& round);
  void serve(Round& round, const link::Neighbor& link);

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  link::Neighbors& links_;
  const routing::Topology& topology_;
  routing::Flooding& flooding_;
  routing::RouteTable& table_;
  verdict::Ledger& ledger_;
  std::map<RouterId, Round> rounds_;  // by caller
  std::map<RouterId, TokenBucket> allowances_;
  Instant booted_ = clock_.now();
  uint64_t requested_ = 0;
  Instant reserved_until_{};
  // Its own, since its allowance was last full. It is stored, as the others do not forget them when this one restarts.
  size_t recent_calls_ = 0;
};

}  // namespace tallymesh
