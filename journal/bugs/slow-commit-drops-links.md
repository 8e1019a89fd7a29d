# slow-commit-drops-links: a disk that is only slow takes a router's links down

**State:** not reached.
**Known issue:** If each sync takes about 0.7 s or more, a verdict can wait over 2 s for the disk. The router then raises an alarm, and takes all its links down until the verdict is stored.

**How it showed.** A second reader saw that the guide promised "syncs of under 2 s cost nothing", and then narrowed it. We delayed every sync of one router of five, and had another convicted. One run each:

| each sync | when the verdict came | seen |
|---|---|---|
| 0.7 s | in steady work | nothing |
| 1.5 s | in steady work | the alarm, and its links went down |
| 0.7 s | just after a start | the alarm |
| 0.7 s | while the store was written anew | the alarm, and its links went down |

**Cause.** A router that holds a record back for over 2 s must stop connecting others, or they could seal different sets. That much is needed. But a record can wait for several syncs: of a first commit, of a checkpoint, or of the count of commits.

**Fix.** None yet. A record would need a file of its own, with one sync that waits for no other.

**Test.** `test_a_disk_that_is_only_slow_takes_no_link_down_while_a_verdict_waits` in `test_failing_disks.py` is expected to fail.
