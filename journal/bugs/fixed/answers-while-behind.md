# answers-while-behind: a router that had not caught up said that nothing was excluded

**State:** fixed.

**How it showed.** `promise-check liars`: a router with an old, torn or empty disk, which could reach nobody, answered "Nothing is excluded." with status 0 while a router stood convicted.

**Cause.** Only `tally show status` looked at a router's state. And the state was `running` too soon.

**Fix.** The commands and the page count a router that is `catching_up` or `failed` as silent. Its metrics leave out the verdicts, so no alert rests on them. On the control socket a status carries the state beside the verdicts,
and a refusal of evidence says that the router has not caught up. Its events, state and alarms stay.
The state is now also `catching_up` while it [has no history](../open/empty-pair-votes.md), and after its disk has failed or its machine was restored, until it has met a neighbour again.

**Test.** `test_behind.py`, and `test_pardons.py -k caught_up`. Row 27 of `promise-check liars` holds.

**Cost.** The series `tallymesh_exclusions` and its kin have a gap while a router is behind. A router that was level and is then cut off still answers: it cannot tell that from a partition.

**Second reader.** Of the first part, in the commands: read every caller, and asked a router that was behind in each way. That found `tally path`, the refusal of evidence, the metrics, the empty pair and the mended disk, all mended here.
Another reader looked for a way by which a liar keeps a router `catching_up`. By reading, one link to a correct router with a history ends that state, whatever the others say.
