# forged-backlog: two droppers that forge a backlog and say `congested` are never excluded, on an idle link

**State:** not reached.
**Known issue:** Two faulty neighbours can say that summaries wait for the link between them, and that they are `congested`. They then withhold summaries and drop a tenth, on an idle link, and are not excluded unless their victim has a guaranteed rate. That breaks promise 2.

**How it showed.** It came with [the excuse for backlogs](../../decisions/summary-backlogs.md#cost), and was recorded as its cost. Silence alone used to exclude such a pair.

**Cause.** The far end of a link vouches for its backlog, and here that is the accomplice.

**To try.** Have the judge bound the wait by the summaries that correct routers can have sent there. The pair could still [plead overflow](congestion-excuse.md).

**Test.** `TwoDroppersThatClaimABacklogBetweenThem.AreExcludedOnAnIdleLinkThoughTheySayCongested` is expected to fail.
