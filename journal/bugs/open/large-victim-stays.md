# large-victim-stays: in a full mesh, a victim is slow to leave a dropper that pleads congestion, and may meet it again

**State:** partly fixed; the rest is impossible.
**Known issue:** A dropper that fills its link, and drops a few percent in just the order of a full queue, keeps a victim that is above its floor, takes over a tenth of that link and fits no other way.

**How it showed.** The acceptance scenario `excuses` misses its limit of 10 on `bypass_s`: it is 12.5. It held at `077908e`. In two runs of nearby code it was 66.

**Cause.** A correct queue may drop a victim that takes over [a third of its link](../fixed/false-victims.md), so the ingress [does not suspect it](../fixed/doubts-an-honest-queue.md). The victim leaves only by its loss of 2%, and few ways have room.
In a run of 66 s that was traced, a sixteenth of the victim left after 3 s, before it was suspected of anything, and a minute later another move for load took it through the same router.

**Tried.** To put such a router in doubt for that egress, which moves traffic only to where there is room: 12.4 s. To give victims four fifths of a link again, with the suspicion that goes with it: 66 s, by the chance above, and any router can then take four fifths of a link.

**Test.** `excuses` is among the `MISSES` of `tests/acceptance/test_scenarios.py`: it may fail by that limit, and by no other check. [Other seeds and draws](../../decisions/seeds.md#the-acceptance-scenarios) give 6 to 22 s, and some give sound `lossy` segments, whose cause is not traced and which have no test of their own.

**Second reader.** By reading, `excuses` is checked more strictly than under its former mark, as no sound segment may be `lossy` now, and less strictly than with none. No mark of `MISSES` had a ceiling, so a bypass of 66 s would have passed as one of 12.5 s does. Each has one now, on the simulator's own figure.

## Since queues drop in a known order

**Fix.** A router that [drops out of turn](../../decisions/doubts.md) is a suspect within seconds, however large its victim. `excuses` is no longer among the `MISSES`: it must hold its own limits.
It held with 7.1 s on its own seed (the first 60 s), and with 5.4 s on seed 7, which gave 22 s before. In both, `outage_s` was 3, which is its limit.

**The sound `lossy` segments** were not traced. Seed 7 gave 164 at d0ea2076, and none in that run, after detours had become [shared](../../decisions/few-routes.md). That fits [lossy-hubs](../fixed/lossy-hubs.md): hundreds of new segments on links too thin for their summaries.

**What no fix can do.** A dropper that keeps the order looks in every packet like the honest queue of `stay-home`, whose stream must not be split. `ADropperThatKeepsTheOrderOfAQueue.IsLeftByAVictimThatFitsNoOtherWay` is expected to fail.

**A lead.** A second reader saw smaller victims stay too, for all 115 s of a simulation. The dropper took a few percent of every customer's packets and declared itself `congested`. Its 14 links made the guaranteed rate small, and the only other way had little or no room. It was not traced.
