# thin-links-are-lossy: beside an attacker, sound segments on very thin links become `lossy`

**State:** not reached.
**Known issue:** If `k` is 2 or more, traffic that leaves a compromised router can get many sound segments called `lossy` where the other links are full and carry about 70 kbit/s or less.

**How it showed.** In random seeds 91001657 and 91002772, with `k` = 3 and links of mostly 35 and 63 kbit/s: 16 and 57 segments with no attacker in them become `lossy`, from about 50 s on. In the second a stream starves too. Both fail without their pauses and restarts.

**Cause.** Traced only in part. The hub's own segments are excluded, and its traffic moves to links that cannot carry it. One correct router there sent more bytes of summaries than of data, in both runs.
Most verdicts say that too many packets are not confirmed. That fits [starved-summaries](starved-summaries.md), but no summary was followed.
Both hold with links four times as wide. The first holds with `k` = 1 or without the attacker, and fails on one seed of two with `k` = 2. The second holds if the attacker does not `provoke`.

In seed 2379037646 the summaries were followed. All nine false verdicts are on segments through one link of 68 kbit/s, and each came of five questions that went unanswered. No answered summary showed a loss there that overflow did not explain.
So the cause is starved-summaries. The run holds with ten times the traffic on links that are sized to it.

**Tried.** Nothing.

**Test.** The line of `seed-91001657` in `tests/sim/expected-failures.txt`.
