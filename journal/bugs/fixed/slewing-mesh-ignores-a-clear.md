# slewing-mesh-ignores-a-clear: a mesh that was slewing ignored a clear

**State:** fixed.

**How it showed.** A tester found it. The hosts' time server was put back by 40 s. A later `tally clear` was confirmed, and lifted nothing.

**Cause.** The mesh slewed errors of up to 45 s away, and so stayed ahead of the operator's clock for hours. The order seemed older than the fault.

**Fix.** The mesh steps within 30 s for any error of over 2 s, and [that loses nothing](step-loses-packets.md).

**Test.** `AMeshThatStepsToItsHostsTime.LosesNoPacket`, with errors of 4 s both ways.

**Cost.** A mesh that steps back seals nothing while it passes the seconds that it has sealed already.
