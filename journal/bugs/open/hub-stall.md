# hub-stall: one neighbour could make a single poll of a hub outlast the dead time

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A router that sends each packet on a new route can put off a hub's verdict on a segment as thin as its own beyond a minute; and if it fills the hub's room, as it can on a dense map when `k` is 3, the hub drops packets on new routes, or after a minute on any route, and sound segments through it become `lossy`.

**How it showed.** One neighbour sent 20,000 empty packets a second, each on a random route through Harrowgate's largest router. Its longest poll took 140 ms after 9 s, and over 300 ms after 30 s. The dead time is 250 ms.

**Cause.** Any packet may create segments, and twice a second one poll sorted and walked them all. Each took 300 bytes for every interval, in a vector that doubled.

**Fix.** Segments stay in order, and a poll keeps a tenth of them (or 2,048). In a crowd, one with no recent packet or question is kept only every 1 to 4 s. None is forgotten, so nothing reads as fine for want of room.
Segments wait to be opened in queues by thickness, which take turns. An interval with few packets takes 192 bytes, and no room is kept spare. Verdicts that wait for a slot no longer each search for one every second ([full-slots](full-slots.md)).

**Test.** `ACrowdOfSegments` counts work and bytes. `IsKeptATenthInEachPoll...` and `TakesUnderThreeKilobytes...` fail without the fix. Two more show that a crowd neither hides loss nor gives a verdict.
In the first case (`ANeighbourThatSendsEachPacketOnANewRoute`, seed 1, on a busy machine) the longest poll is now 21 ms after 9 s, 37 ms after 30 s, and 60 ms at the most in 75 s.
At 100,000 packets a second it is 55 ms, against 670. All 640 routers together grew by 1.2 GB in the 75 s, and by 0.9 GB in 24 s at the higher rate, where they had grown by 2.2 GB in 30 s.

**What is left.** A poll still grows with the crowd, at a tenth of the pace, up to [the bound](#the-bound). That bound is the hub's, and not each ingress's.

**Tried.** A budget of segments for each neighbour, beyond which an arriving packet was not counted, and so read as "did not arrive". A correct neighbour relays the attacker's routes, and so spends its own budget.
With a budget of 16, and one ingress that used 576 routes through one link, 199 exclusions held no attacker, against none without it. A larger budget only needs more routes, and to call such packets fine would hide loss. It was taken out.
To forget settled intervals early would let a dropper void the far end's account, by withholding one answer. A true bound needs a limit on routes that every router can check, which is a change of protocol.
No thriftier form of the counts gives one. The far end may ask about any segment, and the answer must tell one packet from none, so a router must remember which of them were used. A segment with one packet takes 352 bytes, and the test allows 89.

A ration of routes for each ingress was weighed, and not built. A transit router cannot authenticate the ingress, so the ration must go by the whole way so far, and be enforced first by the first correct router.
An honest ingress of 3,200 routers needs some 10,000 routes, and a faulty one gets that on each of its 45 links. That is more than the segments that a hub has at `k` = 2.

Against a crowd as thin as the victim, two more kinds of queue were tried. One for repeated openings changed nothing: there was no verdict within 60 s. With queues by how many segments the next router has, the test's verdict came after 43 s.
But 300 more packets, on segments through the dropper itself, put it off beyond 60 s again. Neither is kept.
Read, not shown: a full status still reads every segment at once.

**Cost.** In a crowd of over 32,768, the first opening of a segment that has fallen idle can be up to 3.5 s later. No change of format.

**Second reader.** A crowd of 70,000 one-packet segments that nobody answered kept a dropper of 1,000 packets, which withheld its summaries, from any verdict for over 60 s: each repeat waited behind the whole crowd.
Hence the queues by thickness (`KeepsNoThickerOneWaitingForItsOpenings`, which failed before). A crowd as thick as the victim still does that, and `KeepsNoneWaitingThatIsAsThinAsItsOwn` is expected to fail. Reading found no credit or debit that a missed tick changes.

Another read the queues, and found no way to keep one from its turn.

## The bound

The census has room for 262,144 segments and 16 times as many intervals of them: under 1 GiB, without the sampled fingerprints, which grow by 4 bytes for each packet and segment.
When it is full, a packet that needs more room is not counted. It is dropped, as `too_many_segments` ([at first only if it would leave](#uncounted-means-dropped)). Segments that are there go on being judged.
The tables of overflows (for each interval) and of floors take 524,288 segments that pass through. Beyond that a drop is not pleaded, and a packet is not kept. Those two take at most another 0.5 GB, by calculation.

This is the budget that was taken out above, with two differences. It is one for the whole router, and it lies beyond the 244,000 segments that Harrowgate's largest hub can have at `k` = 2, so nothing changes there.
It acts only where the hub would otherwise run out of memory. The most that a router had in the benchmark of 640 was 3,150.

| who else could give way | why not |
|---|---|
| the ingress that has most segments | A faulty router can write any ingress's name, and is never convicted for it while it answers no trace. And the dropped packets make the same sound segments `lossy`, whoever sent them |
| every router on the way so far, each with a budget | That does bound one faulty router, which must name itself. But it can name a hundred others too |
| the count: forward the packet, and call the segment uncounted | A dropper's accomplice could then blind any hub |
| the verdict: let the hub plead that it had no room | Nobody can vouch for that, so it would excuse any dropper |

**Test.** `TakesUnderAGigabyteHoweverManyPacketsCome` replaces the expected failure `TakesUnderAGigabyteForAMinute...`. That one multiplied the cost of 1,000 segments by 12,000, and so could not see a bound. The new one fills the census, sees further
packets refused, and adds all the entries that there is room for, against the same 1 GiB. `ARouterWithAFullSegmentCounters` has each of four routers in turn count only some packets: nobody is accused, and the rest read as lost.

## A second reader

**The bound did act at `k` = 2, and on all traffic.** Entries do not age while a link of their segment is down, so each such segment can hold 120. In the test's chain, 70,000 of them got a packet each in every interval: 14,000 a second.
After 295 s the entries were used up, and the router refused a sound segment's packets too, in all the 21 intervals that were left. By estimate, three failed sites give Harrowgate's hub enough such segments.

| | sound intervals refused | |
|---|---|---|
| [16 entries of its own for each segment, and a few spare ones](hub-stall-own-room.patch) | 0 | Lost. 2,500 segments use up the spare ones, and then a segment whose link has returned is refused until its entries have aged |
| **beyond a sixteenth of the room, a segment with a link down gets no more than 16** | 0, also with 244,000 such segments | Those packets are lost in any case. A segment whose links are up is treated as before |

`ThatIsNeverSettledLeavesTheOthersTheirRoom` fails without it. Segments whose links are up can still use up the entries, if nearly all of the 244,000 wait long for their summaries. That was not tried.
A full census also counted expired packets as `too_many_segments`, and no longer does.

**The replaced test is as strict** in what it asks: the old one could not pass with any bound. Its workload, 12 million packets on new routes in a minute, took 182 MB of real memory.
But both count only the structures. With 200,000 packets a second on 262,144 segments for 100 s, they came to 0.95 GB, and the process to 1.7 GB with glibc's allocator. The manual now says 2 GB, with the other tables.

**Traced,** by reading `ARouterWithAFullSegmentCounters`. Where the full router is inside the segment, the 100 packets of each interval are dropped there, and the verdict is true. Where it is the segment's far end and the packets' egress, they are delivered and not counted:
that segment has lost nothing, and is `lossy` all the same. The test demands that, by the rule that a full table never reads as fine. The other ways are in the table above, and each lets a dropper go unseen.

## Uncounted means dropped

The far end now drops a packet that it has no room to count, as `too_many_segments`, whether it is the egress or would pass the packet on. That was already the rule for the segments that begin at a router.
So what reads as lost for want of room is lost, and the verdict is true. It moves the traffic to a way that is audited, and no dropper gains anything, since the counts are the same as before.

**Test.** `AnEgressWithAFullSegmentCounters.DeliversNothingThatReadsAsLost` has a real forwarder at the far end. Without the fix it delivers all 600 packets, and the segment is `lossy`. A second test shows that a segment which it already has loses nothing.

**Cost.** A full hub's own customers lose the packets that come on new routes, where they got them until the false verdict. Routers that are not full are unchanged.
