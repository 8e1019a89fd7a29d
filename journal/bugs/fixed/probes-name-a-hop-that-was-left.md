# probes-name-a-hop-that-was-left: the alarm and the case named a sound hop

**State:** fixed.

**How it showed.** [A tester](../../runs/testers-of-planes.md) moved two of 64 ports to a box that dropped 30%. A hop of their old path was named beside it, and still was three minutes later.

**Cause.** A round has the path that each port had when it was last traced, which could be three minutes before. And rounds kept that path after a trace had refuted it.

**Fix.** One port a second is traced from end to end, and those that lose probes come sooner. A round says how long ago each was. Probes count for no path that the port's next trace refutes.
A cause is named only when later traces have confirmed the paths of most of its loss; until then the answer says how much is laid to no hop, and why. `tally-verify` has the same two rules.

| weighed | why not |
|---|---|
| Search only the confirmed probes | Which are confirmed depends on which were lost. `tally-verify` did so at first, and on real routers that bias put a sound hop first |
| No new field: sign a losing port's path as unknown until it is traced again | With rounds of 2 s, the slow trace of a box that drops everything would never be in time |
| Name no hop unless most of its ports lose | It misses a whole path that moves, and hides a bad member of a bundle |

**Test.** `ABox.ToWhichPortsMove…` and `ABox.ThatNeverAnswersLeavesNoLoss…`, and `test_probes.py -k may_have_left`. On the rig of `tests/core/probed_way.h`, the draws of 40 in which any answer had a cause with only sound hops:

| | before | after |
|---|---|---|
| two ports move to a box that drops 30% | 35 | 0 |
| all ports of one path do | 15 | 0 |
| two ports and 2%; all ports move at random, and 30% or 1% | 0 | 0 |

**Cost.** 67 bytes a round, and a datagram a second for each hop of the path, where there was one in all. A heavy loss is named a round or two later.
Seconds until just the smallest set is named, as the median and the worst of 100 draws:

| one box drops | four paths apart: before | after | two by two: before | after |
|---|---|---|---|---|
| 0.5% | 71, 172 | 71, 172 | 101, 162 | 92, 162 |
| 0.5%, from the start | 81, 171 | 91, 181 | 111, 171 | 111, 181 |
| 0.5%, and every box 0.01% | 91, 272 | 91, 202 | 111, 232 | 102, 242 |
| large datagrams | 31, 31 | 31, 41 | 31, 31 | 51, 61 |
| one DSCP | 31, 31 | 31, 41 | 31, 31 | 51, 71 |
| everything | 32, 41 | 42, 58 | 34, 48 | 65, 86 |

**A second reader** accepted it, and noted what no trace can tell. A port that moves to a box which drops everything, and sends no ICMP, looks just as if its old hop had begun to do so. That hop is then named, and the manual says so.
