# correct-router-distrusted: a link that was cut a few times put dozens of epochs in dispute

**State:** fixed.

**How it showed.** With no attacker, a site's only link was cut three times for 6 s. Its neighbour took none of its declarations for a minute, and both went on sealing.

**Cause.** Two lapses a minute were forgiven, and each return with news is one.

**Fix.** Forgiving one lapse in 8 s was not enough: cuts every 5 s still did it. No rate is right, since a late author looks just like a correct one behind such a link. So the distrust is gone, and no record is refused for being late.
What comes in a session's first 3 s is no lapse. Sealing is protected by [deferral](bug-late-author.md) instead, which is safe whoever is deferred.

**Test.** `tests/sim/regressions/correct-router-distrusted.yaml` and `-harder.yaml`. `ASiteWhoseOnlyLinkIsCutEveryFiveSeconds.SplitsNoEpochAfterwards` had 15 epochs in dispute.

**Cost.** A correct router behind such a link may be deferred, so that seals say nothing of its declarations for 60f s. A faulty author whose versions come too often can now fill its own slots, as one that keeps to its rate always could.

**Second reader.** None yet for the deferral. One ran both cases. Found that a declaration which was put off twice in one session could not be fetched again: see [fetched-once](bug-fetched-once.md).
