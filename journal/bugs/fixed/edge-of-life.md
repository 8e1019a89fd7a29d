# edge-of-life: very long links are called `lossy`

**State:** fixed.

**How it showed.** [With links of 250 ms](../../decisions/account.md#the-far-end-of-the-deadline) that lose 1%, five sound segments became `lossy` on each of three seeds.

**Cause.** The deadline's step of 334 ms must cover a link's delay, the clocks' difference and a repair, which takes a round trip more. While a gap waits for its repair, all that follows it waits too, so 1% of loss expires far more.
One long link is enough for the attack. And with no attacker, 500 packets a second over the five links of 250 ms lost 3%, and gave `lossy` verdicts on two seeds of two.

**Tried.** Two changes to the link, and neither is kept. The receiver passed on at once what would expire while it waited for a gap. The sender sent a datagram twice if a packet in it could not outlive a repair. Of three seeds, so many had a false verdict:

| | the test's scenario | links of 150 ms | the same 1% in bursts of 5 | no attacker |
|---|---|---|---|---|
| no waiting | 3 | 3 | 3 | 2 |
| no waiting, and sending twice | 0 | 1 | 3 | 2 |

Sending twice alone failed on both seeds tried. So the two together pass the test and do not mend the bug: a second copy must follow within the 84 ms that the step has to spare, and a burst takes both. They also reorder ordinary traffic, and let one old packet in each datagram double a link's load.

Two more ways were only worked out. A step from the link's certificate, of three delays and 150 ms, needs 4.5 s for this route, where intervals close after 3 s; it would mend routes with one or two long links.
An allowance for packets that cannot outlive a repair is [cover for a dropper](overdue-at-one-end.md) whose accomplice sends them.

**Fix.** A packet is [dated where its segment begins](../../decisions/dates.md), so a segment has its whole time however old the packet is, and a long link adds time for repairs.

**Test.** `AnIngressThatSendsOldPacketsOverVeryLongLinks.FramesNoOne`: before, four sound segments and two correct routers became `lossy`. Simulated runs found it.
The acceptance scenario of this name, with links of 100 ms, failed on 6 of 200 seeds. It must now give no false verdict on any of 60.

**Cost.** That of [dates](../../decisions/dates.md#cost).

**What the scenario still shows.** On 200 seeds a sound segment got a verdict three times before, and never after. Before and after, the stream lost 2% for a minute on two of them, in the queues of links that the flood fills.
That is [starving-streams](../open/starving-streams.md). A test that demanded every check on 60 seeds met one of those, so it now allows that one check at that rate, and nothing else. The test before it allowed six in 200, and verdicts too.
