# collapse-at-640: a full mesh of 640 routers drowns in its own records

**State:** partly fixed.
**Known issue:** When hundreds of routers stall for want of CPU, as 640 do on 32 cores, an attacker may go unnamed, sound segments can become `lossy`, and the mesh may take over a minute to deliver and seal again.

**How it showed.** The review at 3b1411c ran Harrowgate as 640 processes on 32 cores, as `bench/crowded` does. It needs no attacker. In eight runs the streams ended at 0 to 2%, 42 to 70% of all packets were lost, and over 200 sound segments became `lossy`. No correct router was blamed.

**Cause.** From second 12 some 280 routers declare themselves `congested`, about ten a second. All 640 flood, check and sync each record. Routers stall, objections run out before the declarations arrive, and the false verdicts are more records.

**Fix.** `congested` is no longer a record, but an [admission](../docs/protocol.md#admissions) that names its own end. It travels with the plea, so the judge waits for no flood. For everyone else it takes a slow lane: one write a second, and one bundle a second on each link, however many routers have something to say.
The judge floods what it was shown, so no router can admit it in private. Cheaper records had not helped (0 to 3% delivered), and with turns at flooding them routers still did not seal.

Every run of `bench/crowded`. Those with the fix shared the machine with compilers of low priority.

| | seed | the streams deliver, % in each 5 s | sound, but `lossy` | not sealing | bypassed, excluded, named (s) | |
|---|---|---|---|---|---|---|
| 57ebd58 | 32578 | 92 99 95 78 58 64 19 19 27 3 1 1 1 2 3 | 379 | 635 | | broken |
| the fix | 5002 | 90 97 95 80 71 79 87 84 80 86 85 85 85 85 88 | 0 | 0 | 1.1, 1.9, 7.7 | holds |
| c0530b9 | 29113 | 81 96 95 83 71 77 76 67 74 76 80 76 80 75 83 | 0 | 0 | 9.7, 10.0, never | broken |
| c0530b9, again for its records and a profile | 25006 | 82 96 97 69 48 81 62 62 74 62 49 43 28 28 36 | 8 | 18 | 6.0, 7.2, 9.5 | broken |

The last two have the other fixes too, and lost 33 and 36% of all packets. No core was idle. In the profile SipHash took 4% ([alter-unsummed](bug-alter-unsummed.md) sums more packets), numbering datagrams 1.5% (the sums in receipts),
and the kernel's choice among a port's sockets 1.4% ([stalled-wire](bug-stalled-wire.md)). Why one attacker was never named in the first was not traced.

**What is left.** `bench/crowded --squeeze` takes half the cores from second 40 to 60, and no run of it has held. Hubs that keep up call the segments of stalling routers `lossy`, and those records prolong the shortage: in a profile, allocation, signatures and the excluded set had displaced forwarding.
So a judge [amid stalls](../docs/protocol.md#a-shortage-of-cpu) now counts no strike, and remains so while the storm lasts. That helps, and is not enough. No run blamed a correct router, or disputed an epoch.

| `--squeeze` | seed | delivered, % in each 5 s from second 35 | sound, but `lossy` | not sealing | named (s) |
|---|---|---|---|---|---|
| admissions alone | 5159 | 86 29 4 10 9 6 10 14 16 12 9 9 18 27 41 36 36 | 375 | 318 | 5.9 |
| no strikes amid stalls | 5530 | 72 5 0 0 0 0 3 2 7 8 16 12 23 26 25 15 35 | 126 | 635 | 39 |
| the same with other fixes, profiled | 27308 | 74 8 0 0 0 3 1 4 1 0 2 0 2 1 1 1 0 | 277 | 635 | 9.6 |
| and while the storm lasts | 11683 | 46 13 2 0 0 3 20 18 31 24 27 36 42 33 44 46 58 | 116 | 15 | never |

The last three were short of CPU before the squeeze, and the last had 13 of its verdicts by then. Whether other load on the machine did that, or the code, is not known. In the last, no verdict came after second 65.

The machine is still too small for the scenario's rate: routers shed, 18% of all packets are lost, and the file's limits are missed.

**Test.** The simulator has no CPU to run short of, so `AMeshWhoseRoutersAllOverflowAtOnce` counts the cause: in a ring of 32, at most 10 writes in 5 s, and as many messages on a link. Before, a router stored 36 to 40 records in that time. `tests/core/admissions_test.cc` has the rules. `AJudgeAmidRoutersThatStall` gets three sound segments `lossy` without its rule, and `AJudgeThatSeesFewRoutersStall` is expected to fail.

**Cost.** A new message. `congested` is no longer sealed, so routers may differ on it for some seconds, and in a busy mesh it takes up to a second for each hop. Old records of it are dropped at the first start. Amid stalls, a dropper that contradicts nobody earns no verdict from that judge.

**Second reader.** A tester ran meshes of 5 to 32 processes, and not the 640. All 32 routers of the ring came to hold all 32 admissions; admissions outlived crashes with kept, torn and empty disks; and three stalling routers got no verdict, where the old code gave five. With background traffic, one stalling router still called a sound segment `lossy`.
By reading, three faulty routers of 640 could keep up a storm, and with it a judge that had lagged once out of office for ever. That now ends after two minutes: `AStrain.IsAmidStallsThroughAStormThatFollowsALagButNotForEver`. And since no seal holds `congested`, the audit had stopped checking that all routers learn of it; it has a check for that again.
Another reader went through the audit's edits. `testbed/audit/check` and `rest.py` only add that check, `congested_reaches_every_router`. `epochs.py` and `strain.py` pass over nothing but `congested`, which is no longer a record or sealed; their limits are unchanged.
