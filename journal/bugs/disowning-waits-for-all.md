# disowning-waits-for-all: after a pardon is disowned, one router that is off stops all sealing

**State:** not reached.
**Known issue:** If a thief's pardon is disowned with `tally key rotate --disown` and the routers are restarted in turn while one of them stays off, the others forward, but seal and answer nothing until it is back or the operator runs `tally resume`.

**Found by.** A tester, in the fix of [rotation-keeps-forgeries](rotation-keeps-forgeries.md).

**How it showed.** A thief pardoned a convict, which was then switched off. After the rotation and the restarts, all five others held it convicted again, but stayed `catching_up`. Their alarms named it.

**Cause.** A router that erases a disowned record gives up its history. No neighbour can vouch for it: those that have restarted have none either, and the rest send the pardon that it refuses. So the mesh ends [as after a power cut](waits-for-the-operator.md).

**What is left.** The router could keep its history. That was only weighed: a whole store also lets it go on numbering its own verdicts, of which it may just have erased some.

**Test.** `test_the_mesh_runs_on_when_a_pardon_is_disowned_and_a_router_is_off` in `test_rotation.py` is expected to fail. It also shows that `tally resume` ends the wait.
