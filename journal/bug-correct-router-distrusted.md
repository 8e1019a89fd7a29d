# correct-router-distrusted: a link that was cut a few times put dozens of epochs in dispute

**State:** partly fixed.
**Known issue:** If a site's only link is cut every few seconds, one end can distrust the other for a minute and call the link lossy, and the two then seal different sets.

**How it showed.** With no attacker, a site's only link was cut three times for 6 s. Its neighbour took none of its declarations for a minute, and both went on sealing.

**Cause.** Two lapses a minute were forgiven, and each return with news is one.

**Fix.** One lapse in 8 s is forgiven.

**What is left.** Cuts every 5 s still do it. No rate is right: a late author looks just like a correct one behind such a link, and to refuse a neighbour's records while both seal is never safe.
The lead is that of [drained-relay](bug-drained-relay.md), and is not yet attempted.

**Test.** `tests/sim/regressions/correct-router-distrusted.yaml`, the first case: seen to fail without the fix, and it holds. `ASiteWhoseOnlyLinkIsCutEveryFiveSeconds.SplitsNoEpochAfterwards` is expected to fail, with 15 epochs in dispute.

**Cost.** A late author may spoil one run of epochs in 8 s, where it was one in 30 s.

**Second reader.** Ran both cases. Found that a declaration which was put off twice in one session could not be fetched again: see [fetched-once](bug-fetched-once.md).
