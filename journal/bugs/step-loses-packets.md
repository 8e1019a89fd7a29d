# step-loses-packets: the mesh's step to its hosts' time loses traffic

**State:** partly fixed; the rest was not reached.
**Known issue:** When a mesh that is over 45 s off, or cannot seal by its time, steps to its hosts' time, all links begin anew and up to a second of traffic is lost.

**How it showed.** The suite found it, once [the step](../knowing-the-time.md) was built. `unstable-by-its-own-step` lost most of a second's packets 14 s after its last fault, on nearly every seed. 0.2.0 never stepped, and kept the wrong time.

**Cause.** A step ends every session, and voids the packets that are on their way.

**Fix.** A mesh that has its history slews an error of up to 45 s away, as 0.2.0 did. That takes up to two and a half hours, with the alarm on. It seals meanwhile, unless its time is a guess that is ahead. No tester has tried this change.

**What is left.** Larger errors still take the step, as keeping them ends orders and stops seals. A step without loss needs packets that are dated link by link.

**Tests.** That scenario holds again, and `HostsThatAreAllSetByAFewSeconds.StepNoRunningRouter` is new. `AMeshThatStepsToItsHostsTime.LosesNoPacket` is expected to fail.
The three tests of `HostsWhoseTimeServersDiffer`, and `DeliversIfThatIsFarOff`, now use errors of over 45 s. The case of 18 s became an expected failure of [wrong-server-builds-stairs](wrong-server-builds-stairs.md). None of these was in 0.2.0, and no second reader has checked the edits.
