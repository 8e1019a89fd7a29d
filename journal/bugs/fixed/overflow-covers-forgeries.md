# overflow-covers-forgeries: a router could invent packets for as long as its segment overflowed

**State:** fixed.

**How it showed.** A second reader found it in the simulator. Another ingress's traffic overflowed the link before x. x added ten undated forgeries to each packet of a stream.
They filled that stream's share of a later link, so it lost 48% for the whole run, with no verdict. The same forgeries with dates got x accused. No release had this.

**Cause.** [Undated packets](../../decisions/dates.md#undated-packets) were only held against all that was missing. That includes overflow, which never arrives and costs the segment nothing.

**Fix.** The far end also sends the number of undated packets alone. In a sound segment each is a debit or a credit, or is yet to be judged. Any more are a strike, so the forger is `lossy` after a few intervals.
It is no more than a strike, since a figure of overflow can be too high, and the packets were then only late.

**Test.** `ARouterThatInventsUndatedPackets.IsExcludedThoughMorePacketsOverflowInItsSegment` and `ALossJudge.GivesAStrikeForUndatedPacketsThatOnlyOverflowCouldAccountFor`.

**Cost.** A few bytes beside a summary that has undated packets.
