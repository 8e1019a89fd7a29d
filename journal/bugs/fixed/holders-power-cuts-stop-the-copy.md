# holders-power-cuts-stop-the-copy: a holder's power cuts stopped the copy for an hour

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** An edge's only neighbour lost power three times. The edge then copied nothing, and lost all its counts with its disk.

**Cause.** A holder never synced, so a power cut made it say that it had lost pages. The owner believes that only twice an hour, and meanwhile sent nothing and chose no other holder.

**Fix.** A holder syncs each page before it confirms it. If one still loses pages, as a router of 0.4.0 does, new counts go to it at once, and only the old ones wait for the ration. Meanwhile the next neighbour gets everything.
To charge the ration by bytes, as the tester proposed, was not built: a liar may cause no more resending than before.

**Test.** `ACopy.OfNewCountsGoesOnToAHolderThatKeepsLosingItAndAnotherGetsAll`, and `test_counts_from_a_backup_and_a_neighbours_copy_outlast_a_loss_of_power`.

**Cost.** One sync for each page, on the holder's thread for copies. A lying owner can cause 16 a second, one at a time.

**Tried by a tester.** Its script holds, and so do random losses of a holder's disk. [New counts wait for a full fetch](../open/new-counts-wait-for-a-fetch.md).
