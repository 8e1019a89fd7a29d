# slow-clear: an order to clear waits for a verdict that is old enough

**State:** not reached.
**Known issue:** `tally clear` can take up to 30 s in place of 5, though the verdict is over 30 s old, if further failures have lengthened its probation.

**How it showed.** Row 87 of `testbed/promises/promise-check planned`, in three runs of three. A link's verdict was 51 s old, and was lifted 10 s after the order.

**Cause.** By the routers' events: two more failures had made the probation longer, and the authors signed a new version 30 s after the first. They lifted it 30 s after that version.

**Tried.** Nothing.

**Test.** `AnOrderToClear.IsAsQuickWhenFurtherFailuresHaveLengthenedTheProbation` is expected to fail at 5 s, and holds at 30.
