# slow-commit-drops-links: a disk that is only slow takes a router's links down

**State:** tried and failed.
**Known issue:** If each sync takes about 0.7 s or more, a verdict can wait over 2 s for the disk. The router then raises an alarm, and takes all its links down until the verdict is stored.

**How it showed.** A second reader saw that the guide promised "syncs of under 2 s cost nothing", and then narrowed it. We delayed every sync of one router of five, and had another convicted. One run each:

| each sync | when the verdict came | seen |
|---|---|---|
| 0.7 s | in steady work | nothing |
| 1.5 s | in steady work | the alarm, and its links went down |
| 0.7 s | just after a start | the alarm |
| 0.7 s | while the store was written anew | the alarm, and its links went down |

**Cause.** A router that holds a record back for over 2 s must stop connecting others, or they could seal different sets. That much is needed. But a record can wait for several syncs: of a first commit, of a checkpoint, or of the count of commits.

**Fix.** None yet. A record that comes just after a sync has begun waits for that one and for its own. So while syncs run one at a time, no order of them keeps within 2 s once each takes over 1 s.
A record would need a file of its own, on a disk that overlaps syncs. That was not built.

**Tried.** Every sync of a router in the middle of a line was delayed by 1.8 s, and a verdict came at a random moment. Its wait is the time from the neighbour's `announced` to this router's. Each row has 18 runs.

| | links went down | waited over Δ = 3 s, with no alarm | longest wait with links up |
|---|---|---|---|
| unchanged | 1 | 5 | 3.6 s |
| [the count of commits is synced on another thread](slow-commit-drops-links.patch) | 0 | 6 | 3.4 s |
| [a record's whole wait is counted](../fixed/slow-disk-holds-a-verdict.md) | 4 | 0 | 2.3 s |

The first patch takes one sync out of a record's way, but the test below still fails with it.

The runs also showed that [the 2 s were not kept](../fixed/slow-disk-holds-a-verdict.md). That is mended, so the last row is today's.

**Test.** `test_a_disk_that_is_only_slow_takes_no_link_down_while_a_verdict_waits` in `test_failing_disks.py` is expected to fail.
