# overflow-shuns-the-lossy: a stream starves on its clean way, and no longer spills over a lossy one

**State:** tried and failed.
**Known issue:** A stream that overfills its only clean way can lose over half of its packets for as long as the other way is `lossy` by its own ingress's verdict. It used to send the excess that way.

**How it showed.** Random run 503335115. A stream of 416 kbit/s has a direct link of 400, and one other way, through a router that attacked for a second and has become `lossy`.
On 60 other seeds the scenario fails 59 times, against 14 with 2e3519c3. On seed 2 the stream gets 35 to 55% to the end, where it got over 80% for most of the time after the verdicts.

**Cause.** Not bisected. The runs part just after the verdicts, so it is probably the rule that [keeps starving traffic off what its own ingress has seen to be lossy](../fixed/back-while-copies-are-lost.md), which also costs `fuzz-62`.

**Tried.** Without that rule `seed-1043289473` fails, whose victim goes back through a dropper. So it was kept. This scenario was not run without it.

**Test.** `AStreamThatOverfillsItsOnlyCleanWay.IsNotOutForSecondsBesideALossyOne` is expected to fail.

**Later.** [Copies can acquit](../../decisions/acquittals.md) the lossy way, but 200 take some 15 s on so thin a link, and the stream is still out for 6 s. If its own seed holds, the test goes on to others.
