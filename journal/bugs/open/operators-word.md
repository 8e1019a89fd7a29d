# operators-word: a router whose host has no NTP seals nothing until a person acts

**State:** not reached.
**Known issue:** After each reboot or step of its clock, a router whose host is not synchronised neither seals nor answers until `tally resume` is run on it, even among neighbours that all know the time. So does one whose synchronised host is over 2 s from the mesh's time, until it has slewed. The word is taken on trust: a wrong time is sealed as it stands. That breaks row 18 of the promises.

**How it showed.** It came with [the operator's word](../../decisions/the-operators-word.md). 0.3.0 took the time from more than `f` neighbours. The simulator and the lab got an operator who gives the word at once, so no test showed the wait.
That operator's tolerance then went from 2 s to 3, when `ALongLineWhoseClocksErrorsAddUp` failed. [It is 2 s again](../../runs/strict-again.md).

**Cause.** Only a router's own host or the operator bears out the time, since [a liar could join correct hosts that had booted with a wrong one](../fixed/liar-moves-refuted-clocks.md). The wait after a reboot of every host is [waits-for-the-operator](waits-for-the-operator.md).

**To try.** Take the time from more than `f` routers whose *own* hosts are synchronised. One of those is correct.

**Test.** `AHostWithoutNtpAmongSynchronisedOnes.SealsAfterARebootWithoutTheOperator` and `ALongLineWhoseClocksErrorsAddUp.SealsThoughItsOperatorChecksTheTimeToTwoSeconds` are expected to fail.
So is one check of `AMeshThatStepsToItsHostsTime.TakesBackRoutersThatRestartWithOrWithoutTheirDisks`.
