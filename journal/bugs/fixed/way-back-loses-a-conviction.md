# way-back-loses-a-conviction: 0.3.0 lacked the last blame before a crash

**State:** fixed.

**How it showed.** [A tester](../../runs/testers-of-planes.md) killed all routers just after a conviction, and started 0.3.0. None held it. Only a step in the manual guarded against that.

**Cause.** The conviction was only in [the journal](../../decisions/one-sync.md), which 0.3.0 does not read.

**Fix.** Blame that goes to the journal also goes to the spare copies in `commits`, which 0.3.0 does read. That file is given 128 KiB beforehand, and is changed in place and written out before the journal's sync, which so covers it.
Blame that does not fit goes to SQLite. This release gains too: it keeps its blame if both files of the journal are lost.

| weighed | why not |
|---|---|
| Make 0.3.0 refuse the store | The way back would still need a step. And 0.3.0 takes most faults for damage and goes on; for the rest it advises moving the folder aside |
| The package folds the journal as it is removed | It misses containers and programs that are copied by hand |
| Spare copies that are not written out | A loss of power would take them |

**Test.** `AStoresJournal.HoldsNoBlameThatAStartWithoutItLacks`. `TakesAVerdictWithOneSync` still holds.
Five real routers were killed just after a conviction, three times, and the store's code of 0.3.0 opened the four correct ones' folders. It found the blame in 0 of 12 before, and in 12 of 12 after. The whole older program was not run, and no power was cut for it.

**Cost.** A third write in place for each commit with blame, which is awaited before the sync, and 128 KiB. The system calls alone, for 96 writers at once on three cores and ext4, in three alternating runs:
79, 70 and 59 µs of CPU became 108, 80 and 80, and waits of 4.0, 3.7 and 3.1 ms became 5.9, 4.4 and 4.6. It was not timed at 640 processes.
0.3.0 still lacks the last seconds' verdicts without blame, which end by themselves anyway. And for it the spare copies are the only ones, so a loss of power that tears their very write, or one on Btrfs, leaves it to the neighbours.
