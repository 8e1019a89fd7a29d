# import-keeps-the-higher-capacity: `topology import` overstated a link whose directions differ in cost

**State:** fixed.

**How it showed.** A tester gave one direction a cost of 5 and 10 Gbit/s, and the other 1 and 1 Gbit/s. The link got 10 Gbit/s, with no note. The guide says "the lower".

**Cause.** The fix of [import-merges-in-silence](import-merges-in-silence.md) compared capacities only where the costs were equal.

**Fix.** Cost and capacity are chosen apart, each with its note.

**Test.** `Import.TheLowerCapacityStandsThoughTheOtherDirectionIsCostlier`. It fails with the fix taken out.

**Cost.** None.
