# thin-links-are-lossy: beside an attacker, sound segments on very thin links become `lossy`

**State:** fixed.

**How it showed.** In random seeds 91001657 and 91002772, with `k` = 3 and links of mostly 35 and 63 kbit/s: 16 and 57 segments with no attacker in them become `lossy`, from about 50 s on. In the second a stream starves too. Both fail without their pauses and restarts.

**Cause.** Traced only in part. The hub's own segments are excluded, and its traffic moves to links that cannot carry it. One correct router there sent more bytes of summaries than of data, in both runs.
Most verdicts say that too many packets are not confirmed. That fits [starved-summaries](starved-summaries.md), but no summary was followed.
Both hold with links four times as wide. The first holds with `k` = 1 or without the attacker, and fails on one seed of two with `k` = 2. The second holds if the attacker does not `provoke`.

In seed 2379037646 the summaries were followed. All nine false verdicts are on segments through one link of 68 kbit/s, and each came of five questions that went unanswered. No answered summary showed a loss there that overflow did not explain.
So the cause is starved-summaries. The run holds with ten times the traffic on links that are sized to it.

**Tried.** Nothing.

**Test.** The line of `seed-91001657` in `tests/sim/expected-failures.txt`.

## The fix

There were two causes. Most verdicts came of silence, which [an advertised backlog now explains](../../decisions/summary-backlogs.md). That took `seed-91001657` from 52 failures on 57 seeds to 13.
The rest were for packets that arrived too late to count, mostly markers: no queue dropped those, and they waited for up to 16 s while control messages took the link. A queue now drops a marker that has waited for 500 ms of the link's time, and pleads it as overflow. That took the 13 to 0.

**Test.** `seed-91001657` and `fuzz-53`, which have lost this bug's lines, and `Queue.DropsAProbeOnlyIfItWouldBeTooLateToCount`.

**Cost.** An ingress gets no report for such a marker. Customers' packets can still be too late on these links, after a repair or a pause, and each such interval is a strike.
