# replaced-verdict-lasted-no-time: a verdict that blame had replaced was said to have lasted no time

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A link was `lossy` for 20 s, until one of its routers was convicted. `explain` then said that it had lasted 0.02 s.

**Cause.** No event ends a verdict that is replaced, and the tool inferred the end only for an accusation.

**Fix.** Any verdict ends with the first blame that replaces it.

**Test.** `Story.OfALossyLinkLastsUntilTheConvictionThatReplacesIt`.

**Cost.** None.
