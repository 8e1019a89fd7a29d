# halves-in-two-runs: a split packet was lost at the end of a run

**State:** fixed.

**How it showed.** The first half takes a run's last number, 16,777,215, and the second half opens the next run. They were never joined.

**Cause.** Halves are matched by run and number, and a run ended wherever its numbers did.

**Fix.** Within its last 65,536 numbers a run ends as soon as the clock has moved. Both halves leave in one instant.

**Test.** `TheHalvesOfAPacket.AreJoinedAtTheEndOfARunToo` fails without the fix.

**Cost.** None.

**Second reader.** By reading only: the run still ends between two halves if 65,536 packets of one route are stamped in one instant, which a turn of the daemon does not come near.
