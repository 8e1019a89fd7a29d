# new-counts-wait-for-a-fetch: new counts have no copy while all is fetched

**State:** not reached.
**Known issue:** While a router fetches its whole copy, as after an upgrade or a restore, it sends no new counts to that neighbour. If its disk is lost meanwhile, they are a gap. A full copy takes up to five minutes at 200 Mbit/s, and ten times as long at 20.

**How it showed.** It was admitted in [the design](../../decisions/counts-that-check-themselves.md), and a second reader wrote its test.

**Cause.** A holder stores a page only behind its last one, and the owner reaches that place only by fetching all before it.

**To try.** Keep two places for each holder: how far the fetch has come, and the end, where pages are added.

**Test.** `ACopy.OfNewCountsLeavesWhileAllIsFetchedOverAThinLink` is expected to fail.
