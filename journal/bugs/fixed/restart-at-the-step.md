# restart-at-the-step: a restart just before the mesh's step lost packets

**State:** fixed.

**How it showed.** A second reader found both in the simulator. A router that came back 3 or 4 s before [the step](../../decisions/packet-time.md) missed it, and lost 0.1 s of traffic. If most routers restarted across the step, traffic stopped for 4 s.

**Causes.** The router counted the hosts once, before its links were up. And after a step nobody held a vote for 4 s, even if no neighbour was about to step.

**Fix.** A router that has just taken the mesh's time counts again until the round ends. The vote waits only while a neighbour has the same packet time and another shift.

**Test.** `AFaultAtTheStep.CostsOnlyTime`, which also has partitions, empty disks and a dropper.

**Cost.** None.
