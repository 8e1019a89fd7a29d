# cleared-loss-is-judged-again: a verdict came back after `tally clear`, with no new loss

**State:** fixed.

**How it showed.** A tester cleared a `lossy` segment 17 s after its last loss. Its next summary showed no loss, and brought the verdict back for 10 minutes.

**Cause.** Three things outlived a clear, or were dated after it.

1. The rate over half a minute is judged again with each summary, and still held the old debits.
2. The other end's word that it finds the segment lossy is acted on 6 s later. With only the first mended, the tester's script still showed that in one run of six.
3. Both were dated when they were judged. If that fell between the order's signing and its arrival, the segment had "offended since".

**Fix.** A clear wipes the debits that were settled before it, and the hearsay. A loss that is known to have ended is dated by its end. Loss that is yet to be judged still will be.

**Test.** `AnOrderToClear.IsNotUndoneByLossThatWasJudgedBeforeIt`, at 24 moments, with and without a way round the dropper. It fails without the fix.

**Cost.** One pass over a router's segments for each clear. A dropper that is cleared starts afresh.

**Second reader.** On real routers, a dropper of 2 or 3% went on through three clears. Its verdict was back after 4 to 18 s, where it had been 4 to 6 s. Its first verdict took 19 or 20 s.
