# collapse-at-640: a full mesh of 640 routers drowns in its own records

**State:** fixed.

**How it showed.** The review at 3b1411c ran Harrowgate as 640 processes on 32 cores, as `bench/crowded` does. It needs no attacker. In eight runs the streams ended at 0 to 2%, 42 to 70% of all packets were lost, and over 200 sound segments became `lossy`. No correct router was blamed.

**Cause.** From second 12 some 280 routers declare themselves `congested`, about ten a second. All 640 flood, check and sync each record. Routers stall, objections run out before the declarations arrive, and the false verdicts are more records.

**Fix.** `congested` is no longer a record, but an [admission](../docs/protocol.md#admissions) that names its own end. It travels with the plea, so the judge waits for no flood. For everyone else it takes a slow lane: one write a second, and one bundle a second on each link, however many routers have something to say.
The judge floods what it was shown, so no router can admit it in private. Cheaper records had not helped (0 to 3% delivered), and with turns at flooding them routers still did not seal.

Every run of `bench/crowded`. Those with the fix shared the machine with compilers of low priority.

| | seed | the streams deliver, % in each 5 s | sound, but `lossy` | not sealing | bypassed, excluded, named (s) | |
|---|---|---|---|---|---|---|
| 57ebd58 | 32578 | 92 99 95 78 58 64 19 19 27 3 1 1 1 2 3 | 379 | 635 | | broken |
| the fix | 5002 | 90 97 95 80 71 79 87 84 80 86 85 85 85 85 88 | 0 | 0 | 1.1, 1.9, 7.7 | holds |

The machine is still too small for the scenario's rate: routers shed, 18% of all packets are lost, and the file's limits are missed.

**Test.** The simulator has no CPU to run short of, so `AMeshWhoseRoutersAllOverflowAtOnce` counts the cause: in a ring of 32, at most 10 writes in 5 s, and as many messages on a link. Before, a router stored 36 to 40 records in that time. `tests/core/admissions_test.cc` has the rules.

**Cost.** A new message. `congested` is no longer sealed, so routers may differ on it for some seconds, and in a busy mesh it takes up to a second for each hop. Old records of it are dropped at the first start.

**Second reader.** None yet.
