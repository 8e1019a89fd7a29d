# long-link-one-cut: one fault behind long links gives a sound segment a verdict

**State:** fixed.

**How it showed.** A tester cut links of 100 and 110 ms once, one way, for 4 s, some 10 s after traffic began. A third of the sound segments over them became `unstable`.
If the cut came just before the end of an interval they became `lossy`, with a probation of ten minutes. After a minute of even traffic the debit stays under 1%, and gives no verdict.

**Cause.** An outage is credited for the 1 to 1.5 s before it is known, whatever the delay. The sender took 1.4 to 1.8 s to fail the link: the far end's hellos counted as answers until that end had missed ours, and each step of that takes a crossing.
The judge looks for the outage only in the span that it judges, so a debit in the interval before is `lossy`.

**Fix.** On a link whose least round trip is over 120 ms, the wait for an answer runs from the first datagram that has no receipt. Once that receipt is overdue, the neighbour must show that it hears us:
by a receipt for something new, or by hellos so close together that they answer our probes. A neighbour that says it lags is spared this. The link fails about two round trips and 0.2 s after the cut.
Shorter links behave as before. The credit is unchanged, so no attacker gains an excuse.

Simulated cuts of one direction that gave a verdict, of 20:

| delay | before | now |
|---|---|---|
| 110 ms | 5 | 0 |
| 140 ms | 11 | 0 |
| 200 ms | 20 | 0 |
| 300 ms | 20 | 8 |

**What that left.** With 450 packets a second, 6 cuts of 50 gave `unstable` at 250 ms. At 350 ms all gave a verdict, and four of them `lossy`.
A crash or a pause at the end of four links of 100 to 140 ms does so too, since the packets travel there and the news travels back. A link that has become long since its session began still counts as short, until the next session.

The rest needs a credit that grows with the segment's delay. Two faulty neighbours can claim any delay between them, and [twice the credit](../open/cuts-are-lossy.md) let droppers that reset their links take far more.
So the delay would have to be certified. That was not tried.

**Test.** `OneCutOfOneWayOfALongLink.GivesNoVerdict`. `OneCutOfOneWayOfASatelliteLink` and `OnePauseAtTheEndOfFourLongLinks` were expected to fail.

**Cost.** A busy long link fails sooner in a short blackout: it outlasts one of a round trip and about 0.2 s. On wires of 80 to 300 ms that lose 5 to 20%, in bursts too, links failed once in 81 simulations, where they failed 73 times before this fix and [the measuring](satellite-link-flaps.md).

That cost is [a bug of its own](../open/short-cut-fails-a-long-link.md).

## The second fix

A segment of over 150 ms [gets more credit for one failure](../../decisions/late-news.md). One cut then gives no verdict at 250 to 550 ms, in ten places each, nor at 600 ms in five. Both tests that were expected to fail now hold.

**What that left** was no matter of the account. At 700 ms the link came back and failed twice more, as "it keeps losing datagrams beyond repair", and it did so before this fix.

## The third fix

**Cause.** A new session supposed a round trip of 100 ms, and gave a datagram up after 0.6 s, long before its receipt could come. A datagram that is given up gives no sample.

**Fix.** Until its first sample, a session takes the round trip that the two ends' time stamps give, if that is over 0.5 s. A link comes up only once it has that reading. Shorter links are unchanged.
To remember the last session's round trip was weighed. It would not help after a restart, and would mislead a link that comes back by a shorter way.

**Test.** `OneCutOfOneWayOfALinkOf700Ms` has lost its mark, and also tries ten places each at 600, 650 and 700 ms. None gives a verdict.

**Cost.** A neighbour that lies about the time has a round trip of 1.5 s from the start of a session, which [it could have from its first receipt](satellite-link-flaps.md).
