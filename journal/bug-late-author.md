# late-author: one key stopped all sealing

**State:** partly fixed.
**Known issue:** Two compromised routers can stop the sealing of epochs with late declarations, if one of them has at most f correct neighbours; routing and verdicts go on.

**How it showed.** No epoch was sealed if a late author broke its session in the same instant, or visited 28 neighbours in turn.

**Cause.** A lapse was counted only while its author had a session.

**Fix.** Every certified neighbour counts it, with a session or without.

**What is left.** An author is overruled only once more than f neighbours speak against it. One that has fewer, and an accomplice to hand its records on, never is. The lead is that of [drained-relay](bug-drained-relay.md), and is not yet attempted.

**Test.** `ALateAuthorThatEndsItsSessionAtOnce.*`, `ALateAuthorThatVisitsManyNeighbours.*` and `TwoKeys.*`, the first cases. Each sealed no epoch without the fix, and passes.
`TwoKeysOfWhichOneHasNoCorrectNeighbour.*` is expected to fail: it seals none.

**Cost.** By reading: a correct router whose declarations keep arriving late by another way can now be distrusted by a neighbour to which its link is down.

**Second reader.** Wrote the test of what is left, which had only been argued.
