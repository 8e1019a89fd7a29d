# aggregate-beats-multipath: a multipath route did not leave a dead egress

**State:** fixed.

**How it showed.** Found by a tester. One of a route's two egresses was killed, and a third router had a prefix that covered its address. Half the flows came out there, and were lost.

**Cause.** Shorter prefixes of the first next hop were tried before the second next hop.

**Fix.** Each next hop is first tried by its longest prefix.

**Test.** `EgressesTest.AnotherNextHopGoesBeforeTheRouterThatInheritsADeadOnesAddress`.

**Cost.** None that was measured.

**Second reader.** A tester ran the first case again on real routers: all 100 flows went to the egress that was left, and none to the aggregate.
