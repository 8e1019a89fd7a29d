# silent-relay: one neighbour can keep a router's answers from being signed

**State:** not reached.
**Known issue:** A compromised router that passes on no queries can make every answer of a neighbour with few links "may be behind", although there is a way round it to enough signers. Ask another router.

**How it showed.** Found by a tester, in the simulator. With f = 2, a had the neighbours b and d, both of which led to p, with q behind it. b dropped every query, and a got two signers at each try.

**Cause.** A query goes to each of the 2f nearest along one route, and a second try takes the same routes. Both of those beyond the neighbours went through b.

**What might end it.** The asker could route a try round the first hops that left the last one unanswered. No answer is wrong meanwhile, and the tool tries other routers if it is given any.

**Test.** `ACanvass.GetsMoreThanFSignersPastANeighborThatPassesOnNothing` is expected to fail.
