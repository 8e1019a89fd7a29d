# hub-of-crashers: a hub that never failed was `unstable` as a whole, because three neighbours kept crashing

**State:** fixed.

**How it showed.** A tester had three neighbours of a hub crash four times each. Once the links' verdicts were lifted the hub was `unstable` for 10 minutes, and traffic that had nothing to do with them left it.

**Cause.** The segments through the hub had overdrawn their rations, and each verdict counted against every router but its author. No `f` others explained all three.

**Fix.** A verdict for an overdrawn ration says whom it *spares*: the routers whose links in the segment have not failed lately, or only toward a router that was left in a smaller island, as in [cut-twice](cut-twice.md).
The segment is excluded as before. Any other verdict spares nobody, nor does this one if the segment has offended in another way too.

**Test.** `AHubWhoseNeighboursKeepCrashing`, with crashers at the segments' ends and inside them. `AHubWhoseOwnLinksKeepFailing.IsStillCalledUnstable` is the control.

**Cost.** A new field in a declaration. A router that resets only links by which it cuts off smaller islands is not `unstable` as a whole for that. It is their only way, and each of those segments is still excluded.

**Second reader.** On real processes the first case holds, also if all the hub's other neighbours have just restarted. But a tester cut each of three leaves off for 0.12 s every 6 s, and after 19 s the hub was `unstable` and other traffic left it, though no packet was lost. With cuts of 1.5 s it was not.
Such [short cuts](../open/cuts-are-lossy.md) are counted by the leaf, and a leaf said that it [was cut off](cut-twice.md) only if a link went down.
Now it also says so if the links whose cuts it counts in one second leave it in a smaller island: `AHubWhoseLeavesKeepBeingCutOffForAMoment.IsNotCalledUnstable`.
A cut shows only on a busy link. So a router with a second, idle link cannot tell that it was cut off as a whole, and its verdict counts against its neighbour as for any link that fails.

A tester saw real leaves spare their hub now. With an idle link each to a second hub, the first was `unstable` after 19 s and the second after 38 s, though neither failed and no packet was lost. That breaks promise 2, which `IsNotCalledUnstableThoughTheyHaveIdleLinks` shows.

**Second fix.** A link's verdict spares the neighbour if the link has had short cuts lately, and its other offences alone would give it no verdict. That test now holds, and `PutsAVerdictDownToCutsOnlyWhile...` is the control.
With seven cuts of 0.18 s, 6 s apart, the hub was `unstable` on 2 seeds of 2 before. Now it is on none, with cuts of 0.18, 0.3, 0.35, 0.5 and 0.8 s.
The cost: a router that really is cut off for such moments, or feigns that, can escape `unstable` as a whole. Each of those links is still excluded.

**What is left.** Cuts that are far enough apart each fail the busy link, and the idle one outlasts them. With two cuts 50 s apart the hub was `unstable` in 4 runs of 4 at 0.35 s, in 2 at 0.5 s, and in none at 0.6 s.
Since [fast reroute](../../decisions/fast-reroute.md), a leaf that sends moves to its idle link in time to fail that too, at 0.35 s. At 0.31 s it does not: `AHubWhoseLeavesAreTwiceCutOffForJustOverTheDeadTime` is expected to fail.

**Tried.** An idle link counted as cut too if it had lost a datagram at about that time. On wires that lose 1%, the hub was then `unstable` on no seed of 16, against all.
But chance loses such datagrams too: a hub whose own links kept failing was found on only 4 seeds of 16, against all. It is not kept.

**Second reader.** A tester repeated the case with idle links on real routers: both hubs were `unstable` before the second fix, and neither with it.
A hub that was itself cut off under load, five times for 0.18 s or for 1.5 s, got the same verdicts with the fix as without, and was `unstable` as a whole at the second long cut. The test that lost its mark has the same check.

**Third fix.** "No `f` others explain it" is an argument about liars, and `f` does not bound the routers that fail. So no router is `unstable` as a whole any more: only links and segments are. That test now holds.

But a dropper can fail its links in turn, and without the rule each link would need two failures of its own. So routes still put the same price on such a router, by the same records, as policy and not as a verdict. It is in no answer, alert or seal.
`spared` and `was_cut_off` stay for that price: without them, traffic would leave every hub whose neighbours crash. `AHubWhoseOwnLinksKeepFailing.IsLeftAsSoonAsTheThirdIsUnstable` and `AHubWhoseNeighboursKeepCrashing.KeepsItsOtherTraffic` hold before and after, but for the verdict.

**Its cost.** An operator sees a failing router's links, and no longer its name. In the case of 0.31 s, traffic still takes a cheap way round the hub for 30 s: to those who route, that hub looks just like one that fails its busy links.

**A second reader** saw the tests of the last fix fail without it. The edits of `slots_test`, `penalty_test`, `without_blame_test` and `honest_faults_test` ask of the links and the routes what they asked of the whole router. Real routers of two earlier builds held `unstable` on a hub and its links, and were upgraded: every verdict on a link stayed.
