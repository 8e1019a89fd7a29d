# cuts-are-lossy: cuts of under a second made sound links and segments `lossy`

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A link of about 150 ms or more that is cut for about a second every few seconds can still, now and then, get a sound segment over it called `lossy`.

**How it showed.** A tester cut a router off for 0.35 to 0.95 s, every 6 s, and its wires became `lossy`. With a link of 50 ms the segments over it also had debits of over 1%.

**Cause.** The first cut makes the dead time grow, so later ones do not fail the link. All that a cut swallowed then counted as a bad wire's loss. And repairs that came after it could expire with no outage to credit them to:
the reset for that, from [long-dead-time](../fixed/long-dead-time.md), was made only with a dead time above the default. In a cut of one direction the sender also gave datagrams up, and kept the link.

**Fix.** A gap of over 8 datagrams after 40 ms of silence is a cut. It adds to the wire's sum as before, so the verdict comes just as soon. But an offence that is mostly made of cuts counts among the link's failures, and so leads to `unstable`.
A link that brings expired packets after a silence, or news that datagrams were given up, is reset whatever the dead time.

**What is left.** Twelve cuts of 0.1 to 1.05 s, on links of 5 to 100 ms, one way or both, gave a `lossy` verdict in 70 simulations of 84, and now in 2 of 288. Those two have cuts of 0.95 and 1.05 s, and three strikes.
The likely cause is that the failure is known a little over 1 s after the first packet was lost, which is all that an outage is sure to be credited. A longer credit, or to take those strikes for failures, would give a dropper that resets links more cover.
A router that kept pausing gave `lossy` for [another reason](../fixed/stale-stamps.md).

**Tried.** Twice the credit. Cuts of 0.95 s at 100 ms then gave `lossy` on none of 30 seeds, where they do on 10. But two routers that drop everything for 2 s before each reset then took 37% of a segment's packets for 30 s with no verdict.
Now they are excluded at 1.6 s, and get away with 23%. `AGangThatTakesEveryAllowanceInTurn.IsExcludedIfItOverdrawsAnyOfThem` failed. It was not kept.

**Test.** `ShortCuts`, `ShortCutsInWhichPacketsExpire` and `ShortCutsInWhichPacketsAreGivenUp`. `ShortCutsThatAreKnownJustTooLateForTheCredit` is expected to fail.

**Cost.** A wire that loses only in long blackouts is `unstable` instead of `lossy`, which is a price and no last resort. A reset discards what could still have been repaired, and is followed by a hold-down: with a cut of 0.95 s every 5.5 s on the only way, a stream got 70% of its packets where it got 90%.
A dropper gains nothing: what it loses in a silence is a debit as before, and it could always reset the link itself.

**Second reader.** A tester cut real routers off for 0.12 to 0.67 s, and links of 20 and 50 ms for 0.9 and 0.95 s, every few seconds. All verdicts were `unstable`.
But cuts that take no link down [count against the neighbour that stayed connected](../fixed/hub-of-crashers.md).

On later code, cuts of 0.85 to 1.05 s gave `lossy` in none of 90 simulations at 50 ms, in 11 at 75 ms and in 24 at 100 ms. The expected failure now searches 30 seeds at 100 ms, and its old case must hold.

A tester found that stricter: the old case must now pass every check, and the search adds a harder one with the same limit.

Since packets are [dated where their segment begins](../../decisions/dates.md), a long link has time for its repairs. Cuts of 0.75 to 1.2 s gave `lossy` in none of 100 simulations at 50 ms, none at 100 ms, 4 at 150 ms and 30 at 250 ms. So 100 ms must now hold, and the search is at 250 ms.
A second reader found that stricter: twelve seeds at 100 ms must now pass every check, and the search has the same limit.

**Tried.** [A debit in or just before an interval with an outage](cuts-are-lossy.patch) gives `unstable`, with the same weight and probation. At 250 ms, 4 seeds of 30 still had a `lossy` segment.
All four were for 1% of a minute's packets, reached in an interval with no outage in it or after it. Why packets are lost there was not traced: a cut that fails no link would explain it. It is not kept.

**Traced.** The test's `lossy:a:p:q` at 250 ms is for packets that are really missing. In one of its summaries 1,911 went in and 1,247 came out. The outages were credited with all but 4 of the rest, and the next two debits made three strikes. [Credit for late news](../../decisions/late-news.md) does not end it: it is for one failure, and this test has twelve.
