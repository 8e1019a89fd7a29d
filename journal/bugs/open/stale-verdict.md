# stale-verdict: a segment can become `unstable` 30 to 60 s after its link last failed

**State:** not reached. What is left is [verdicts-come-back](verdicts-come-back.md).

When a link's `unstable` verdict ends, a segment over it can get one at once, for failures that are long past. Traffic then keeps off a sound way for longer.

**How it showed.** [A random run](pinned-scenarios-starve.md#seed-9000016-on-other-seeds), in which a stream then got a third of its packets. Four cuts of one link, 12 s apart, show it every time: the segment's verdict comes 31 s after the last.

**Cause.** `Holdoff` keeps a segment's verdict while its link has one, and declares it when that ends, if its own probation still runs.

**To try.** Drop a verdict that has waited, if nothing has failed on its segment since the link's began to count down.

**Test.** `test_a_segment_gets_no_verdict_half_a_minute_after_its_link_last_failed` is expected to fail, under that bug's name.
