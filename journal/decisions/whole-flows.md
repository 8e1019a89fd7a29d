# Split flows become whole, and stalls move nothing

## The problem

As 640 processes on full cores, half of one stream arrived out of order in most runs, against 0.2% in an earlier simulation. The logs of one run of seed 8 showed four causes.

1. **Nothing ever joined a split flow,** unless its eight parts happened to meet on one route. A stream of 1.7 Mbit/s fits no spare link of 1.5, so one bad second left it out of order for the rest of the run.
2. **A stall was enough to split it.** Two streams seem to have been split so before any attack, each after a second in which it lost 30 to 57%.
3. **An ingress that lagged waited for a link's usual load** to show an overload, and that average takes 4 s. One stream lost 20 to 80% for five seconds, and its parts moved 0.16 s after the lag ended.
4. **A large flow that lost a third looked only every 2 to 3 s** (seen in a cut).

## What was chosen

All of it applies above 64 routers. [The manual](../../docs/reference/policy.md) has the rules.

Figures are from [the fluid model](few-routes.md#how-we-measured), on `harrowgate` with seed 2647 and 75 more streams, for 45 s. One run each.
A router now stalls in a share of its steps: its links then carry 15%, and note a burst. The model has no suspects and no rescue. It is in [whole-flows-variants.patch](whole-flows-variants.patch), with the variants.

| stalls in 2% of steps, and half of the ingresses lag | streams split at the end, of 80 | their loss, % | seconds in which one lost half |
|---|---|---|---|
| before | 10 | 12.7 | 149 |
| a split flow looks for one way | 6 | 12.7 | 137 |
| and a passing loss splits nothing | 6 | 12.7 | 137 |
| and a lagging ingress heeds the latest load | 7 | 12.6 | 144 |
| and a swamped large flow looks four times as soon | 6 | 11.8 | 134 |
| no stalls: before | 7 | 3.7 | 110 |
| no stalls: all four | 8 | 3.3 | 88 |

So joining undoes what stalls add. The seven or so that are left are split with no stalls too, and found no way with room for the whole; we did not check each.
The second rule changed nothing here, as the model's stalls are too short. It rests on the logs and on a test.
The third was first tried for all buckets. That overfilled a detour and failed `AnIngressThatLags.LeavesALinkThatIsOverloaded`, so it holds only for large flows and their parts.

**A lure, found by a test.** A router that claimed room drew all the parts, and then kept the whole flow while it dropped half: a wide link that drops is still cheaper than a thin one. So a flow that has been made whole is split again from a loss of 2.5%, and waits twice as long.

## Stalls make routes, which make stalls

| stalls in 0.4% of steps, which lose 1.5%, as in that run | segments that carry traffic | moves a router | thousand datagrams/s at rest | lost, % |
|---|---|---|---|---|
| no stalls | 353 | 90 | 383 | 1.36 |
| stalls | 556 | 225 | 460 | 2.89 |
| **while CPU is scarce, only an overloaded link moves traffic** | 373 | 74 | 381 | 2.91 |
| always so, and unexplained loss wears no patience | 341 | 67 | 334 | 3.27 |
| that, with no stalls | 308 | 59 | 305 | 1.85 |

The last rule needs no sign of a shortage, and would reach 300 segments. It lost because bursts on tight links are real, and a router that hides its load could keep its traffic.
As built, a loss of over a quarter moves traffic all the same, which the model's row lacks.

**The cost.** For 10 s after an ingress has lagged or heard of a shortage, a router that hides its load can drop up to a quarter of that ingress's traffic without losing it by that loss alone. It is still found as a dropper of victims, and must still declare itself `congested`.
An ingress that lagged already behaved so.

## What is left

**Our main guess was wrong: most of the reordering is no matter of CPU.** With all this built, the simulated `harrowgate` had 47% of a stream out of order on seed 8, and `site-lost` 57%, and in `site-lost` no flow was ever joined.
The commit before splits the same stream at the same moment. Its ingress has one link of 24 Mbit/s and seven of 1.4, and the stream needs 1.7.
The wide link leads to the culprit's neighbour, which stays a suspect, as it could be an accomplice. So the flow fits no safe way, and must be split or lose a fifth. A second stream's ingress is alike, but for one link of 2.5.
To mend that, a victim would have to return to a suspect while another way works, which we do not allow.

**Runs as processes told us little.** Two pairs of runs of nine sites on six shared cores gave 0.06 and 0.16%, and 3.4 and 1.7% reordered, before and after. No flow was joined in the second pair, and most of the streams' loss seemed to be shedding at their ingresses.

## Edited tests

`FluidMesh` has a new field, `is_cpu_scarce`, which no older test sets. The segments that `test_work.py` records fell from 300 to 260; three seeds gave 218, 234 and 285.
