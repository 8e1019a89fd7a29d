# collapse-at-640: a full mesh of 640 routers drowns in its own records

**State:** open.
**Known issue:** When hundreds of routers overflow at once and CPU is short, the records in which they say so overwhelm the mesh: traffic stops, sound segments become `lossy`, and no epoch is sealed.

**How it showed.** `bench/crowded` runs Harrowgate as 640 processes on 32 cores, with no need of an attacker. In eight runs the streams ended at 0 to 2%, 42 to 70% of all packets were lost, and over 200 sound segments became `lossy`. No correct router was blamed.

**Cause.** From second 12 some 280 routers declare themselves `congested`, about ten a second. All 640 flood, check and sync each record. Routers stall, objections run out before the declarations arrive, and the false verdicts are more records.

**Tried.** Three experiments, none of them kept:

| | the streams deliver | sealing |
|---|---|---|
| `congested` moves no route, and records share one rebuild of the excluded set a second | 0 to 3% | fails |
| the admission travels with the plea, and routers take turns to flood it, two a second | 68 to 79% | fails |
| every plea is believed and nobody declares, which is unsound | 73 to 82% | holds |

The second is the lead. But nothing in it makes a router declare what it admitted, its turns take 320 s where promise 2 allows 60, and a router that lags seals nothing within 7 s of any record.
One record for many routers might do. The rule to restore: what the mesh floods each second is bounded, however many routers have something to say.

**Test.** The simulator has no CPU to run short of, so the test counts the cause. `AMeshWhoseRoutersAllOverflowAtOnce.FloodsAtMostTwoRecordsASecond` is expected to fail. On seeds 1 to 6, a router in a ring of 32 stores 36 to 40 records within 5 s. Only `bench/crowded` can show that the collapse itself has ended. Its scenario is `tests/hostile/open/collapse-at-640.yaml`.
