# stalls-throttle-a-hub

**State:** not reached.
**Known issue:** A router that has stalled repeatedly takes that for its speed. Its neighbours go on dropping packets at its wish for 4 to 10 s after the stalls, and it is `congested`.

**How it showed.** A tester let a hub run only in slices of 2 to 8 ms, for 4 s. Afterwards it used a tenth of a core, and up to 90% of the packets were still dropped.

**Cause.** `Backpressure` samples the router's speed over 5 ms of the wall clock, so a sample with a stall in it is far too low. `on_emptied` then raises the limit slowly, however idle the router is.

**To try.** Measure by the thread's CPU time, and double the limit after each turn that was mostly sleep.

**Test.** [Its script](../../../tests/finds/cables/stalls-throttle-a-hub) is expected to fail.
