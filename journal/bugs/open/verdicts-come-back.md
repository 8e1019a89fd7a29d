# verdicts-come-back

**State:** not reached.
**Known issue:** After two faults of a slow hub, its links are `unstable` for 30 s. When they are readmitted, the segments over them get verdicts for the same loss.

**How it showed.** A tester paused a hub with `batch_ms`, and 15 s later kept it short of CPU. Up to 20 segments became `unstable` 30 s after the last fault, though nothing was lost meanwhile.

**Cause.** `Holdoff::count_down` holds a segment's verdict back while its link has one. The segment was judged some seconds later than the link, so its probation outlasts the link's.

**To try.** Date a waiting verdict's probation from the loss, and not from the summary.

**Test.** [Its script](../../../tests/finds/cables/verdicts-come-back) is expected to fail.
