# overdue-at-one-end: junk that was overdue at one end only covered a dropper

**State:** fixed.

**How it showed.** A router dropped 100% for 300 s on a route of three, with no verdict. It dragged the far end's clock back by half a second, and an accomplice sent junk that was 2.44 s old.

**Cause.** "Sent as overdue, less arrived as overdue" was taken for expired packets. Each end dates them by its own clock, so junk that arrived was allowed for too.

**First fix.** No more is allowed than is missing on long routes. The ends cannot differ on a route's length.

**Test.** `ADropperWhoseAccompliceSendsJunkThatIsOverdueAtOneEndOnly`: no verdict on the dropper without the fix (seed 1); with it, one in time on three seeds. It now ends 80 s after the harm begins, with the same limit of 60 s.

**Its cost.** The field `on_long_routes`: see [early-stamps](early-stamps.md).

**Tried.** A second count of old packets at each end, drawn earlier by the largest skew, so that the junk is counted when it arrives. The dropper of the test was then excluded.
But that only moves the edge. With a second lot of junk, 1.4 or 1.7 s old, it again had no verdict. With the sender's line 750 ms earlier still, so that packets which age on the way offset none that expire, each of five ages from 0.6 to 1.7 s covered it.
It would also need a new field in summaries, and is not kept.

**Second reader.** The cap gives no false debit: a doomed packet is always on a long route, so one that expires is missing there. A victim that is itself on a long route lifts the cap:
`IsNotCoveredByJunkThatIsOverdueAtOneEnd` failed. Counts cannot mend that, for the reason given under early-stamps.

**Tried again.** [A deadline that is spread over the whole route](../../decisions/long-routes.md#the-known-issues-of-routes-over-eight-routers-stay) brought a verdict, but let one faulty ingress frame sound segments of a route of 32. It was not kept.

**Fix.** A packet is [dated where its segment begins](../../decisions/dates.md). None is overdue or doomed, the allowance is deleted, and `IsNotCoveredByJunkThatIsOverdueAtOneEnd` holds.

**Cost.** That of [dates](../../decisions/dates.md#cost).
