# starved-summaries: sound segments through a thin link become `lossy`

**State:** fixed.

**How it showed.** 400 tiny packets a second, over 3,600 segments through a link of 1 Mbit/s, gave 179 to 222 exclusions with no attacker in them. Over 120 segments they gave none.

**Cause.** A link gives summaries a fixed share, an ingress chooses how many segments need one, and five unanswered openings are a debit in any case. Repeats queue behind the first opening, and add to the crowd.

**Fix.** Summaries that wait for a link take turns by the way that they came, nearest router first, and only then by segment. So made-up summaries, which must name their maker, crowd out only its own way.
And they may use [what reports leave](inquiries-crowd-summaries.md) of a link. A repeat is not queued behind a summary of its own segment. That does not mend real packets over many segments, whose summaries come from correct routers.

**Tried.** A repeat that replaces the opening which still waits [did not mend the small cases](inquiries-crowd-summaries.md), and was taken out. Beyond that it needs the bound on routes that [hub-stall](../open/hub-stall.md) lacks.

To drop the repeat instead was kept: in 15 runs with 144 to 576 segments on 0.1 Mbit/s it took the false exclusions from 27 to 15, and in [`excuses`](lossy-hubs.md) from 198 to 3. On a map whose ways are all alike it changed nothing.
To give a router's own summaries the turns of the ways that their counterparts come by helped in some small runs and harmed in others, and left 79 in `excuses`. It was not kept.

[Shorter answers](../../decisions/control-work.md#short-answers-built-and-left-out) took the small case to 0 to 2 false exclusions, but [only meshes of over 64 routers](../../decisions/short-forms.md) send them.

**Test.** `AnExchange.IsNotRepeatedBehindASummaryOfItsOwnThatStillWaits`. `AnIngressThatUsesAThousandSegmentsThroughAVeryThinLink` is expected to fail: 1,024 segments and 0.1 Mbit/s give false exclusions, and the same packets over 32 segments none.
With 576 segments, `AnIngressThatUsesEverySegmentThroughAVeryThinLink` once gave 25. It holds on its one seed since [thin links queue differently](../../decisions/thin-queues.md).
The first case takes minutes, and is kept as a disabled test, `AnIngressThatUsesEverySegmentThroughOneLink`.

**Second reader.** The small test has the first one's map, attack and check, and its control shows that the same packets alone give no verdict. Since openings take turns by thickness it gives 34 false exclusions.
A router need not even send packets. Made-up summaries for 900 segments got a sound one called `lossy` on 1 Mbit/s, and for 60 on 0.1 Mbit/s, both before and after
[the cap on summaries](control-before-data.md). `JunkSummaries` shows that, and holds with the fix. A tester read the fix and found no fault, but ran no attacker against it.

Another read the rule on repeats: the lines of two segments never share a name, so only a router of a segment can hold back its repeats. In the simulator, with 36 streams over 0.1 Mbit/s and three seeds,
crashes and pauses gave no verdict, and a silent dropper became `lossy` at the same moment, with and without the rule.

## The second fix

Both ends of such a link [advertise its backlog](../../decisions/summary-backlogs.md), and the judges then ask for longer. What is unanswered after 50 s is written off, if the link's sender is `congested`.

**Test.** `AnIngressThatUsesAThousandSegmentsThroughAVeryThinLink` has lost its mark, and has a second case of three minutes. `AnIngressThatSpreadsProtectedPacketsOverEverySegment` uses 3,600 segments on 1 and 2 Mbit/s.

**The limit.** An interval with packets within their guaranteed rate is never written off, or a dropper could take those by filling its link with summaries. So its summary must come within the 50 s.
