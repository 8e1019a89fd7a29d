# backup-overtakes: a backup that was much quicker than its route reordered flows

**State:** fixed.

**How it showed.** Five real routers, and one flow of 1,000 packets a second over a > p > q > z, whose last wire took 150 ms. A stall of p for 120 ms made 89 packets late. None was lost or doubled. With 90 ms none was late.
In the simulator, with 120 ms, a stall made 15 late and a crash 30.

**Cause.** The ingress [repeated](../../decisions/repeats.md) only what may be stranded at the silent router. Older packets were still on their way beyond it.

**Fix.** The repeats reach back at least half of the run's quickest round trip. The quickest, so that a full queue does not lengthen their burst: a route under about 50 ms one way repeats no more than before.
If the ingress no longer has those packets, the backup waits, as it always did. A run that has had no report free of notes has no round trip, and is treated as before.

**What we got wrong.** At first every report counted. On a thin link that is always full, even the quickest round trip is mostly queue, and longer bursts only add to that. `seed-91001657` then had an outage on a second seed of 20.

**Test.** `FastReroute.KeepsAFlowInOrderIfTheBackupIsMuchQuickerThanTheRoute` has lost its mark. The next test tries delays of 60 to 240 ms.
