# longer-way-is-paced: a link whose way had become much longer was throttled

**State:** fixed.

**How it showed.** Found by a tester. On a link with no certified capacity the delay stepped from 1 to 150 ms each way. A stream of 4,500 packets a second lost 14,000; on a certified link it lost none.

**Cause.** A queue of over 250 ms shows a full wire if the round trip has risen three times in a row. After the step every round trip looked like such a queue, and noise soon supplied the rises.

**Fix.** The round trip must also have climbed by 45 ms, of which no round supplies more than 15. Noise falls as far as it rises, and a step takes two rounds.

**Tried.** To take a round trip that has come in one step, and then stays level without loss, for the new length of the way. The expected failure then holds. But a round of receipts lasts a round trip, so on a long link a burst of the link's own comes in one step too.
In a model of a way of 200 ms, with such a burst of 300 ms and then a fifth too much traffic, the queue reached 0.98 s instead of 0.6 s, and 2,655 datagrams waited beyond the time at which they are given up, instead of none. It was not kept.

**Test.** `Pace.SetsNoLimitForAWayThatHasBecomeMuchLonger`. In the tester's case only the packets in flight are now missing, as on a certified link.

**Cost.** None that was seen.

**Second reader.** A tester stepped the delay to 150 ms under 2,000 packets a second, and none was lost. With up to 20 ms of jitter each way after the step, 14,628 of 100,001 were, and none on a certified link. `Pace.SetsNoLimitForALongerWayWhoseDelaySwings` failed.

**Second fix.** A queue begins a pace only if more is in flight than the wire carries in 0.55 s, which a longer way does not bring about: see [the pace](../../decisions/pace.md). That test now holds. Its model also tells the pace what is in flight.

**Its cost.** A deep buffer fills to half a second before the pace begins, where it was a quarter.
