# large-victim-stays: in a full mesh, a victim is slow to leave a dropper that pleads congestion, and may meet it again

**State:** tried and failed.
**Known issue:** In a mesh where most links are full, a victim that takes over a third of a link can need 22 s to leave a dropper that pleads congestion, and a part of it can wander back to that dropper a minute later. In some runs of such a mesh, over a hundred sound segments also become `lossy`.

**How it showed.** The acceptance scenario `excuses` misses its limit of 10 on `bypass_s`: it is 12.5. It held at `077908e`. In two runs of nearby code it was 66.

**Cause.** A correct queue may drop a victim that takes over [a third of its link](false-victims.md), so the ingress [does not suspect it](doubts-an-honest-queue.md). The victim leaves only by its loss of 2%, and few ways have room.
In a run of 66 s that was traced, a sixteenth of the victim left after 3 s, before it was suspected of anything, and a minute later another move for load took it through the same router.

**Tried.** To put such a router in doubt for that egress, which moves traffic only to where there is room: 12.4 s. To give victims four fifths of a link again, with the suspicion that goes with it: 66 s, by the chance above, and any router can then take four fifths of a link.

**Test.** `excuses` is among the `MISSES` of `tests/acceptance/test_scenarios.py`: it may fail by that limit, and by no other check. [Other seeds and draws](../seeds.md#the-acceptance-scenarios) give 6 to 22 s, and some give sound `lossy` segments, whose cause is not traced and which have no test of their own.

**Second reader.** By reading, `excuses` is checked more strictly than under its former mark, as no sound segment may be `lossy` now, and less strictly than with none. No mark of `MISSES` had a ceiling, so a bypass of 66 s would have passed as one of 12.5 s does. Each has one now, on the simulator's own figure.
