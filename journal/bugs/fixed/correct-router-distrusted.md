# correct-router-distrusted: a link that was cut a few times put dozens of epochs in dispute

**State:** fixed.

**How it showed.** With no attacker, a site's only link was cut three times for 6 s. Its neighbour took none of its declarations for a minute, and both went on sealing.

**Cause.** Two lapses a minute were forgiven, and each return with news is one.

**Fix.** Forgiving one lapse in 8 s was not enough: cuts every 5 s still did it. No rate is right, since a late author looks just like a correct one behind such a link. So no record is refused for being late.
A neighbour is distrusted only for what it signed: a version of a slot within 30 s of two others. Only its own declarations are then put off, and only from itself. Without that, `Every/APlot.*/frame` stored 112 records, where 51 are allowed.
What comes in a session's first 3 s is no lapse. Sealing is protected by [deferral](../open/late-author.md) instead, which is safe whoever is deferred.

**Test.** `tests/sim/regressions/correct-router-distrusted.yaml` and `-harder.yaml`. `ASiteWhoseOnlyLinkIsCutEveryFiveSeconds.SplitsNoEpochAfterwards` had 15 epochs in dispute.

**Cost.** A correct router behind such a link may be deferred, so that seals say nothing of its declarations for 60f s. By reading, a correct one signs such versions only if it loses its disk twice in 30 s, and no neighbour gives them back.

**Second reader.** One read the deferral, and brought back the distrust for what an author signs; nobody has checked that. Another ran both cases. Found that a declaration which was put off twice in one session could not be fetched again: see [fetched-once](fetched-once.md).
A tester ran the harder case on real processes, and 30 simulations of small meshes that were partitioned over and over for 90 s. No epoch was split, and afterwards every epoch was sealed.
