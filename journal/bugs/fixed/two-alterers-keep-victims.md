# two-alterers-keep-victims: two silent alterers kept their victims

**State:** fixed.

**Found by** random runs: seed 737370964.

**How it showed.** Two neighbours altered every packet and kept silent. They were `lossy` after 22 s, and correct routers went on sending through them.

**Cause.** Two causes were mended, and we did not run the seed between them. One is the sum of [two-droppers-black-out](two-droppers-black-out.md). The other lay in the test bed: the second alterer undid the first one's change, so packets arrived whole while their harm was counted.

**Fix.** [Stretches, and a guess](../../decisions/stretches.md). The test bed's alterers no longer undo each other.

**Test.** `OfPlainAttacksKeepsNoVictim` has alterers in a row. `tally sim fuzz --seed 737370964 --runs 1` holds.

**Cost.** See [the results](../../decisions/stretches.md#results).
