# What the fixes of 0.4.0 cost on the main job

`bench/crowded` played Harrowgate as 640 processes, before the fixes (6ca0de75) and after (67f52b16), in turn, on a quiet machine of 32 cores (AMD EPYC, family 25, model 1). Both were built by `scripts/build programs`. The two runs of a pair had the same seed, set in a copy of the script. These are all the runs that were made.

| Seed | Commit | Steal, s | Bypass, s | Excluded, s | Named, s | Total loss | Queue loss | Control share | Packets/s a router | CPU s a million hops |
|---|---|---|---|---|---|---|---|---|---|---|
| 71101 | before | 115 | 0.50 | 1.01 | 1.94 | 14.4% | 1.85% | 0.474% | 16,490 | 2.675 |
| 71101 | after | 58 | 0.77 | 1.40 | 4.18 | 15.3% | 2.33% | 0.495% | 16,320 | 2.742 |
| 71102 | before | 27 | 0.59 | 1.29 | 3.27 | 9.9% | 2.22% | 0.470% | 17,453 | 2.665 |
| 71102 | after | 45 | 0.68 | 1.52 | 3.71 | 15.9% | 2.27% | 0.525% | 16,178 | 2.829 |
| 71103 | before | 4 | 0.35 | 1.62 | 3.90 | 10.6% | 2.90% | 0.519% | 17,449 | 2.676 |
| 71103 | after | 4 | 0.61 | 1.11 | 3.13 | 6.9% | 2.14% | 0.453% | 18,194 | 2.567 |
| median | before | 27 | 0.50 | 1.29 | 3.27 | 10.6% | 2.22% | 0.474% | 17,449 | 2.675 |
| median | after | 45 | 0.68 | 1.40 | 3.71 | 15.3% | 2.27% | 0.495% | 16,320 | 2.742 |

Steal is the CPU that the host took during the run. It varied widely, so only the last pair was really undisturbed.

## Promises

**`bench/crowded` breaks no promise that it keeps at 6ca0de75.** It held in all six runs, with no FAIL. No router was wrongly blamed or failed to seal, no epoch was disputed, and nothing sound was excluded as `lossy` or `unstable`. Bypass and exclusion stayed within 2 s, and naming within 5 s.

The script does not judge the speed limits of the scenario's file, and both commits miss the same four:

| Limit | Missed before | Missed after |
|---|---|---|
| 19,000 packets/s | all three | all three |
| 8% total loss | all three | 71101, 71102 |
| 1 s of outage | 71102 (2 s), 71103 (3 s) | 71102, 71103 (2 s each) |
| 0.5% control share | 71103 | 71102 |

In the table's order, the worst stream lost 15, 7, 14, 10, 5 and 20% in the last 15 s, and the most reordered stream had 8, 20, 59, 55, 47 and 51% of its packets out of order. Between 237 and 297 routers called themselves `congested`.

## Is it slower?

**By the medians, yes:** a hop takes 2.5% more CPU, 6.5% fewer packets are forwarded, and 15.3% are lost against 10.6%. But three pairs do not settle the size. CPU for a hop changed by +2.5%, +6.2% and -4.1%, and the pair with the least steal favours the new programs in loss and rate too.

**Bypass was slower in every pair,** by 0.09 to 0.27 s, and the ranges do not overlap. We did not find out why.

A whole run takes 134 s against 116 to 120 s, as runs go on for 17 s after their end.

Control traffic does not explain the difference: its median is 0.5% higher, and its ranges overlap. These are bytes for each router and second, from `bench/control.py`. Only each run's nine largest kinds were kept, and a dash is one that was not among them.

| Kind | 71101 before | after | 71102 before | after | 71103 before | after |
|---|---|---|---|---|---|---|
| reports | 9,929 | 10,167 | 11,127 | 10,135 | 10,511 | 10,796 |
| exchange | 5,393 | 5,654 | 6,084 | 5,763 | 7,146 | 6,336 |
| hellos | 2,028 | 2,032 | 1,992 | 2,033 | 1,938 | 1,983 |
| record | 1,614 | 2,082 | 1,681 | 1,648 | 1,952 | 1,321 |
| headers of chunks | 1,428 | 1,608 | 1,483 | 1,785 | 2,051 | 1,503 |
| admissions | 1,181 | 1,313 | 1,424 | 1,317 | 1,492 | 1,338 |
| markers and framing | 1,061 | 1,124 | 1,236 | 1,147 | 1,281 | 1,228 |
| copies | 2,355 | 1,212 | 782 | 2,211 | 1,351 | 1,045 |
| copy_piece | - | 588 | - | - | - | 570 |
| attestation | 387 | - | 523 | - | - | - |
| advertisement | - | - | - | 662 | 1,251 | - |
| all | 26,564 | 27,445 | 27,905 | 28,853 | 30,770 | 28,039 |

## Instructions

Under cachegrind, on `test_work.py`'s cut of two sites, between runs of 3 s and 6 s, a further packet and hop took 7,957 instructions at 6ca0de75 and 8,346 at 0d848fc3 (+4.9%). Both had the compiler profile that dates from before the fixes.

By function, most of it is about five instructions in each of many small functions, which is the stack protector (measured alone: +3.4% in a transit `tallyd`). The new rule for gateways adds 23, and unnamed library code 103. The 3 s run itself went from 11,252 to 12,185, the rest being the 17 s that runs go on for.

A few percent more CPU for a hop at 640 would fit this, but those runs were not profiled.

## One socket, and the demo

Each ran once, at 67f52b16, on the same machine.

`bench/one_socket.py examples/topologies/harrowgate.yaml --f 5 --settle 30` ended with 0. All 36 answers of `tally explain` in a healthy mesh of 640 were complete, with 328 signers or more, and far within 5 s.

| Router | First, s | Median, s | Worst, s |
|---|---|---|---|
| abq-c0 | 0.34 | 0.33 | 0.36 |
| mci-e7 | 0.35 | 0.36 | 0.39 |
| yyz-e7 | 0.35 | 0.39 | 0.42 |

`packaging/tally-demo`, which `scripts/demo` runs after its build, ended with 0 in 47 s, with no FAIL. It gave `bypass_s=0` and `excluded_s=0.109`.
