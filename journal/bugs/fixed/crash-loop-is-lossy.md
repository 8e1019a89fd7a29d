# crash-loop-is-lossy: unanswered summaries made the way to an egress in a crash loop `lossy`

**State:** fixed.

**How it showed.** Found by a tester, on real processes with no attacker. An egress ran for half a second at a time, or was behind a cut that kept returning. In 8 runs of 10 the segments that end at it became `lossy`, and sometimes the router too. A crash must count only as failed links.

**Cause.** The link is in the map mostly while its far end is gone again. So five openings in a row were lost, and all of the interval was a debit and a strike, whatever the links had done meanwhile.

**Fix.** If a link of the segment went down or came back around every one of those openings, the interval is no debit. It counts among the segment's failures, and with 10 packets makes it `unstable` at once, for the long probation.

**Test.** `AnEgressThatKeepsFailing.MakesNothingLossyAlthoughNoSummaryIsAnswered` fails without the fix. Repeated cuts gave `lossy` in 12 simulations of 30 before, and none after; pauses in 4 of 12, and none after. The tester's two crash loops and a flapping cut now give only `unstable`.
Real routers that kept pausing for one second still gave `lossy`, for [another reason](stale-stamps.md).

**Cost.** A dropper that withholds summaries and resets a link every few seconds is `unstable` instead of `lossy`, which is a price and no last resort. It could have that verdict before, by a reset after each drop.

**Second reader.** A tester's real egress in a crash loop, and one paused for 4 s in every 6, gave only `unstable`, in one run each.
In 16 simulations a silent dropper that resets its links every 3 s was `unstable` where it had also been `lossy`. It was excluded and bypassed at the same second as before, however long the detour, and its victim lost no more in 5 minutes.
