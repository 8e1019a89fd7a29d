# clock-lure: one liar could step a router to a false time, and keep it cut off

**State:** partly fixed; the rest is impossible.
**Known issue:** A compromised neighbour can step the clock of a router whose host clock is wrong and not synchronised, and so cut it off, if that router has no more correct neighbours than compromised ones.

**How it showed.** A router that restarted beside a liar was stepped by an hour, with all its correct neighbours there. Its stream was out for 86 of
86 s. So was one that had crashed twice, and a transit router that had followed a liar never came back.

**Cause.** The vote counted islands on a half-built map, for which the liar withheld certificates. One neighbour's word could set aside any number of
others. And only a trace freed a lured router, which a transit router never begins.

**Fix.** A step waits for the certificates of neighbours that agree. No more neighbours are set aside than the other side has. A router that few
neighbours hold away from its wall clock goes back to it, and a neighbour that advertises no link lends no island. See
[Clocks](../../../docs/reference/policy.md#clocks).

**What is left.** The wall clock is now a witness, and may be wrong. A router with one correct neighbour and one liar sees the same whichever of the
two shows its wall clock's time. Before the fix the liar had to catch such a router at its boot, and now it can step it at any time. That is the
smaller harm, since the old bug needed no wrong clock and struck routers with any number of links. It ends once the host calls its clock
synchronised: the witness is then that clock, and no longer the one at boot. Until then no clock tells the two apart.

The [attestations](empty-disk-seals-twice.md) were weighed as a witness, and not used: a router could refuse to leave a time that `f` + 1 have signed. But a lured router signs the false time itself, so `f` liars and one victim make a proof of it,
and a liar can replay a true proof of any past time. Either would close the way home for routers whose clocks are right, which is the older and worse bug.

**Test.** tests/hostile/lure_test.cc. Its eight attacks on this fail without the fix, and pass with it. `ALiarBesideARouterWhoseWallClockHasBeenSynchronised` has the host set right.
`ALiarBesideARouterWithAWrongWallClockAndOneOtherLink` is expected to fail.

**Cost.** A router that starts with a wrong clock beside a neighbour that agrees may wait `f` + 1 seconds longer to step.

**Second reader.** Read each rule, and turned the way home against a router whose wall clock was an hour ahead: the liar stepped it 7 s after it began
to lie, and it had not come back 13 s later. That is the expected failure.
A tester read the change of witness and ran its tests, but no liar as a process.
