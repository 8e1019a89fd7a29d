# slow-segment-verdict: one failure can give a verdict on a segment whose wires take over 600 ms

**State:** not reached.
**Known issue:** On a segment whose wires add up to over about 600 ms, one cut, pause or crash can make it `unstable` or `lossy`. Row 30 of the promises forbids a verdict for one failure.

**How it showed.** It is what [the fix for long links](../fixed/long-link-one-cut.md) left, and stood in the limits with no test. In the simulator, one crash between two links of 350 ms gives `unstable` on three seeds of three. So does one cut at the end of four links of 450 ms.

**Cause.** The news of a failure must reach the judge within 3 s. [A longer credit](../../decisions/late-news.md) would let droppers take more, as two faulty neighbours can claim any delay.

**To try.** Put a link's delay into its certificate, and credit that much.

**Test.** `test_one_failure_of_a_slow_segment_gives_no_verdict` is expected to fail.
