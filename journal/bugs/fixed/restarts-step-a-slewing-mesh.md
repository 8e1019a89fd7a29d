# restarts-step-a-slewing-mesh: planned restarts made a slewing mesh step, and lose packets

**State:** fixed.

**How it showed.** A tester found it. The hosts' time server was put back by 20 s, and `f` + 1 routers were drained and restarted in turn. Every link then fell.

**Cause.** The mesh slewed errors of up to 45 s away, for hours. A router that restarted meanwhile took its time for a guess, and asked for a step.

**Fix.** The mesh steps within 30 s for any error of over 2 s, and [that loses nothing](step-loses-packets.md).

**Test.** `AMeshThatStepsToItsHostsTime.LosesNoPacket`, with errors of 4 s both ways.

**Cost.** A mesh that steps back seals nothing while it passes the seconds that it has sealed already.
