# loss-after-the-storm: a stream goes on losing a few percent after every fault is over

**State:** partly fixed; the rest was tried and failed.
**Known issue:** On links that are sized to their load, a stream can still lose up to 13% a minute after an overload has ended, where it used to lose nothing.

**How it showed.** The acceptance scenario `calm-after-storm` misses its limit of 2% on `settled_loss`, on its own seed, and with 5.3% on seed 101. Fixes caused this.

| code | `settled_loss` on seeds 12, 103, 104 and 105, in % |
|---|---|
| before links were [shared among ingresses first](../fixed/false-victims.md) | 0, 0, 0, 0 |
| with that | 0.3, 0.3, 2.6, 0.9 |
| and with [shunning](congestion-excuse.md) | 3.3, 0.4, 2.1, 0.3 |

**Cause.** It comes with the new sharing, and was not traced packet by packet. The likely cause: these links lose 1% by design, and a stream that was claimed as a victim used to be spared that, as victims had four fifths of a link. Shunning caused only 4 of some 1,200 logged moves in the last 40 s.

**Tried.** [To suspect fewer queues](../fixed/doubts-an-honest-queue.md) took seed 12 from 5.8% to 3.3%. The new sharing is kept, since before it one surge left other ingresses' customers a fifth of their packets, and a rescued victim could lose a fifth.

**Test.** `tests/acceptance/test_scenarios.py` counts the misses of that limit on 20 seeds, and allows no other. At d0ea2076, [30 of 100 seeds](../../decisions/seeds.md#the-acceptance-scenarios) miss it, the worst with 12.5%.

**A later cause.** Most of it is that honest queues become suspects, whose traffic then keeps its detour for ten minutes. [Copies that clear them](../../decisions/doubts.md) did not end it: 8 of 14 runs still missed, and so does its own seed.
The patch beside that page takes it to 1 of 6.

**Later.** [To put a queue that spares nobody only in doubt](../../decisions/suspicion.md) took the misses from 3 of 6 seeds to 1 of 9. It is not in the router, as `long-flows` then failed.

Tried again, only for egresses with no rescued customer: 1 of 8 seeds missed, with 2.1%, where 5 of the same 8 did, with up to 6.8%. Those five were chosen for having missed.

**Fix.** A narrower form of that is in the router. In a mesh of up to 64 routers, a queue that drops a victim's packets and those beside them is only put in doubt, unless the egress has a rescued customer.
`AQueueThatDropsAVictim.IsASuspectOnlyIfItSparesThePacketsBesideIt` shows the rule. These are its own seed and seeds 101 to 119, with the fix of [bunched-victim](../fixed/bunched-victim.md) too after the first row:

| | misses of 20 | mean `settled_loss` | worst |
|---|---|---|---|
| before | 9 | 1.8% | 6.8% |
| after | 3 | 0.9% | 5.2% |
| after, with later changes to links, on the first 18 seeds | 6 | 1.5% | 7.1% |

`long-flows` held on all six seeds that were run.

**What is left.** The gain is uncertain: the two later rows differ about as much as the first and the last. The misses were not traced. The test's ceiling is the 13% of the known issue, where it was 25%. Release 0.1.0 allowed 6% on two seeds: now a count bounds the runs above that. Large meshes keep the old rule, as it has not been measured in them.

**Cost.** A dropper that keeps the order of a queue, and spares nobody, gets its victim back if the detour loses more.

**Second reader.** Some 140 simulated droppers that plead congestion and spare nobody ran with the rule and without it, beside thin and full detours. None kept a victim only with the rule, but few reached it: in those the harm lasted up to 9 s longer. The cost above follows from the code, and was not seen.

**Traced.** A large claimed flow [bore all of a thin link's overload](../../decisions/equal-parts.md), so the small flows that could have left it stayed. With that mended, the worst of 12 runs loses 3.9% where it lost 12%, and 2 miss the limit where 4 did.
The test's ceiling and counts are unchanged.

**Traced again.** On some seeds [the hub is suspected for a crash](../../decisions/false-suspects.md), and traffic then kept off it for good. That is mended. On others a stream that takes 30% of its links loses a few percent with no suspect at all, as every way to its egress is full.
