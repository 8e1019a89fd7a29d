# silent-relay: one neighbour can keep a router's answers from being signed

**State:** fixed.

**How it showed.** Found by a tester, in the simulator. With f = 2, a had the neighbours b and d, both of which led to p, with q behind it. b dropped every query, and a got two signers at each try.

**Cause.** A query goes to each of the 2f nearest along one route, and a second try takes the same routes. Both of those beyond the neighbours went through b.

**What might end it.** The asker could route a try round the first hops that left the last one unanswered. No answer is wrong meanwhile, and the tool tries other routers if it is given any.

**Fix.** A query goes round the routers by which those of the last 5 s went unanswered, where there is another way. So the second try does.

**Test.** `ASignedQuery.GetsMoreThanFSignersPastANeighborThatPassesOnNothing`.

**Cost.** The first try still waits its second. Routes can be longer for 5 s.
