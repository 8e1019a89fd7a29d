# A packet is dated where its segment begins

## The problem

The ingress's timestamp set a packet's interval and its deadline at every router. So a correct router dropped packets for another's clock or delay. The account had to excuse that, and each excuse covered a dropper.
Five bugs had this cause: [edge-of-life](../bugs/fixed/edge-of-life.md), [early-stamps](../bugs/fixed/early-stamps.md), [overdue-at-one-end](../bugs/fixed/overdue-at-one-end.md), [two-holders](../bugs/fixed/two-holders.md) and [clock-stairs](../bugs/fixed/clock-stairs.md).
Their pages have what was tried before. Each attempt moved the edge at which packets expire.

## The decision

Each router dates a packet as it counts it out, and the last four dates travel beside it. Both ends of a segment count by the upstream end's date. A segment that takes too long leaves the packet uncounted, and the packet goes on.

That deletes late, nearly due, overdue, doomed and early packets, their allowances, and the queue's look at the deadline.
Dates can make a full packet too large for its datagram, so it had to be able to cross a link as a train. That replaced [halves](../bugs/fixed/swapped-halves.md) too.

## Why blame is still sound

**Summaries.** Let all routers of a segment be correct. The old proof needed three things of a packet's interval, and the date gives each.

| needed | now |
|---|---|
| All routers of the segment read the same interval | The upstream end writes the date. An inner router passes it on or voids it, and nothing is counted by a void date. What came beside the packet from outside the segment plays no part |
| No packet of a closed interval leaves a router | Such a date is voided, the router's own included |
| None is taken over 3 s before its interval | Such a date is voided, and the downstream end does not count by it |

So for the proof a voided date is a dropped packet, and loss is no contradiction. `model/summaries.pml` checks it. It has five new mutants, and each fails: `KEEP_CLOSED`, `KEEP_EARLY`, `COUNT_EARLY`, `OWN_DATE` and `BY_STAMP`.
A summary's `packets` and `sums` mean what they did, so `tally-verify` is unchanged and old evidence holds.

**Traces.** Logs are paged by the timestamp and kept for seconds, so they keep the old deadline. The router that would have dropped a packet logs it as `EXPIRED`, as before, and marks it untraced. No later router logs it.
Every correct router's log is then what it would be had the packet been dropped. A router must honour the mark even on a fresh packet: to log what a correct neighbour had not would contradict it.

**Liars.** A router can change only the dates of segments that hold it. If it sets the untraced mark, the trail ends at its own link, and summaries still accuse it of what it alters. If it clears the mark, it has passed on what its neighbour never logged.

## Undated packets

The first version was not merged. A second reader found that a router could mark its forgeries untraced, and make the earlier routers' dates void, late or early. No segment that could expose them counted them, and nobody logged them.
In each of those three cases 13,549 forgeries reached the egress in the simulator, with no verdict. Either trick alone got one. That reader found no way to make correct routers contradict each other.

Now the downstream end counts what it cannot date. Each such packet of a sound segment was counted out, and is missing. So the undated packets and the counted ones together never outnumber what was sent, and a segment where they do is `lossy`.

| option | outcome |
|---|---|
| drop what cannot be counted | The next segment has counted it out, and is debited. A liar before it could have any segment excluded |
| debit each undated packet at the downstream end | After a pause they are the very packets that the upstream end credits to the outage, so one fault would give a verdict |
| pair each with a missing packet, once | It needs state that survives repeated summaries, summaries out of order, and intervals in which nothing was sent. Worked out, and not built |
| **compare totals over the span and the two intervals before it** | One number, sent only when it matters, and no state at the judge. A repeat gives the same answer |

**A liar outside the segment** chooses the stamp, and nothing else that the segment reads. Whatever the stamp, the upstream end gives a date that is not void, and it sends nothing that it has not counted.

**Faults.** A packet that waited through a failure or a standstill may be of any age, or of the upstream end's last boot. So the comparison is left out near those, and in a shortage of CPU.
Away from them an undated packet of a sound segment is a debit in any case. A forger that resets a link to stay near a failure is excluded for that.

**Overflow.** At first a packet that was missing with an excuse covered one forgery in each of up to three summaries. That was thought to cost only room on links, but [the room is the victim's](../bugs/fixed/overflow-covers-forgeries.md).
Now undated packets that no debit or credit accounts for are a strike.

**Second reader.** Another checked the tests that this change edited or deleted, and found them as strict, but for those of rules that are gone. It found no way, by reading, to make correct routers contradict each other.

**Tests.** `tests/hostile/dates_test.cc`. Without the comparison, three of its tests of forgers fail. Without the exceptions for faults, `UndatedPacketsAfterAPause.CostASoundSegmentNothing` does.

## Wrong guesses in the prototype

These were found by reading it.

| it had | but | so |
|---|---|---|
| a date that only chose the interval | a holder could move it within the interval, and hide 5 s | the date goes into the choice of the bin |
| dates of 16 bits, and a horizon at which packets were dropped so that they fit | that is one more edge. To let 16 bits wrap would misdate a packet after a pause of 11 minutes | varints, which wrap with the timestamp |
| no report for an untraced packet that does not open | such a report tells the ingress of the egress's new boot | only its naming as forged is left out |
| a link reset when a paused router found a stamp expired | an untraced packet gave no reset, and so a debit with no outage | the reset goes by dates |
| an egress that forgot a gap after 2 to 4 s | holders could turn a packet into a duplicate, with no verdict | it remembers for 19 s |

The prototype, run together with three other changes, newly failed three scenarios: random seed 700441, `seed-7013053` and `rivals-under-a-dead-key`. All three hold here.

## Cost

| | |
|---|---|
| bytes | None on a packet within 334 ms of its stamp. 7 to 11 on an older one, up to 8 s. The MTU is unchanged: a full packet with dates takes two datagrams on an idle link |
| instructions | 12,246 for a packet and hop before, and 12,152 after: the whole simulator under cachegrind, on the run of `test_work.py`, at -O1 with no profile. Packets with dates were not counted |
| a holder | It is `lossy` beyond 2 s on any route, or up to 4 s beside links of over 48 ms. Below that it delays packets, and destroys none |
| old packets | They use links and CPU until the egress, where they used to be dropped. Beyond the deadline only summaries find an attacker |
| what is left of the ingress's clock | The egress refuses a stamp that is over 19 s off, since it forgets a run after 40 s and must deliver nothing twice |

The figures here were taken before undated packets were counted. With that version `bench/crowded` held in three runs of three. Attackers were excluded in 1.25, 1.19 and 2.02 s, and 16, 11 and 18% were lost. Run alternately, 5bf402fe gave 1.50, 1.32 and 1.30 s, and 21, 21 and 17%.

Of 1,000 random scenarios from seed 700001, 8 failed before and 8 after, seven of them the same. The new one is 700933, in which a stream starves for 6 s on links that congestion has filled, long after the attack.
On 40 other seeds that scenario failed twice before, and never after.

On a line of 12 real routers, two held full-sized packets for 1.5 s each. Before, 789 of 6,400 arrived. Now all do.

**A trap.** The two fields that summaries no longer use stay declared. A router takes a summary only if it serialises to the same bytes again, and protobuf writes unknown fields last. With the fields reserved, stored evidence that held them would have been refused.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "The account":**

A segment is also `lossy` if it delivers 10 more [undated packets](../../docs/reference/protocol.md#counting) than are missing, since it must have invented them. Fewer are a strike, and so are any that only overflow could account for.
That is not judged if, since 10 s before those intervals, one of its links has failed, or the upstream end has restarted, stood still or been short of CPU.
