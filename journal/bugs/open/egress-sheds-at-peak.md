# egress-sheds-at-peak: at peak load an egress can drop 2 to 21% of a stream, far from any fault

**State:** not reached.
**Known issue:** At the peak load of the promises' check, an egress can drop 2 to 21% of its streams as `egress_drop`, for seconds and far from any fault. That breaks row 62.

**How it showed.** [The check of the promises](../../../testbed/promises/RESULTS.md) broke that row in three of 0.4.0's runs, and held it in the last. The losses came in bursts of 7 to 102 ms.

**Cause.** Not traced. The machine was busy each time, so a shortage of CPU is supposed. No run on a quiet one has shown that.

**To try.** Play `peak` on quiet cores, and then with the egress paused for some milliseconds at a time.

**Test.** None: it takes peak load on ten quiet cores, where row 62 of `promise-check` looks for it.
