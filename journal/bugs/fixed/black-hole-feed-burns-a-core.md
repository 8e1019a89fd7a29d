# black-hole-feed-burns-a-core: a long feed of black holes kept two of the router's threads busy

**State:** fixed.

**How it showed.** Found by a second reader. A host had 200,000 black holes of BGP's, and 20 came or went each second. `tallyd` used 77% of a core, where it had used 3%. No packet was lost.

**Cause.** Since [frr-aggregate-wins](frr-aggregate-wins.md) each of them is a last resort. For every change, all were listed anew and copied, and the kernel was made to walk its table.

**Fix.** Only what has come or gone is handed on. It brings a look forward only if it is about one of the router's own routes, or a route by which an aggregate was split. The same feed now takes 8% of a core, on a host that splits an aggregate too.

**Test.** `AFeedOfBlackHoles.IsNewsOnlyWhereTheLastLookHasAsked`, since [the list went](ipv6-churn-loses-a-last-resort.md). The tests in [test_last_resorts.py](../../../tests/e2e/test_last_resorts.py) hold what worked before.

**Cost.** Each black hole is still kept in memory.
