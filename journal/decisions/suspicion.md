# One table of suspicion

## The problem

Seven classes at an ingress remember trouble, each with its timers. A review proposed one table in their place, with a score that decays as in RFC 2439, and from which traffic
returns only after test packets have passed. It expected 900 lines to become 400, and five known issues to end.

**The table was built, and lost: it is about 90 lines longer than what it replaces.** Its rule of return is kept, in the old classes. Three more rules gained much, and failed `long-flows`.

## The table

[The patch](suspicion-one-table.patch) is against 6399a6e2. It has one entry for each egress and router, in place of the suspects, the doubts of `Shunned` and the records of `Trials`. An entry decays by steps:
trouble that goes on, suspect, in doubt, and then nothing once copies have passed. Environment variables switch its variants on. It adds 363 lines to the core and takes 253 away; some 20 are for the switches.

Why it is no shorter:

- **One score cannot meet the tests.** They ask for pauses of 12, 48, 192 and 600 s, a level that falls in 20 s and a memory of 10 minutes. A score with a half-life adds the same time for each doubling. So the entry kept its timers. This was reasoned, and not built.
- **The three memories held different things.** What they shared was a map and two loops that forget. Merged, every reader must skip the entries that are not its kind.
- **The other four hold no suspicion of a router.** `Claims` is by customer, `Prices` by link, `Inquest` by route, and the route table's sets are public verdicts.

It was run on the fluid model's tests and on the scenarios below, and not on the whole suite.

## Each rule by itself

Simulated, with the patch. `calm-after-storm` has no attacker; these are seeds 101 to 106.

| variant | misses | mean `settled_loss` | mean `final_loss` | |
|---|---|---|---|---|
| before | 3 | 2.2% | 2.2% | |
| `R2`: every bucket that leaves for loss doubts that queue, and copies may clear it after 20 s | 3 | 2.7% | 3.0% | more detours. It would have deleted the limit of 100 packets a second |
| `D R6`: a queue that spares nobody is a suspect for 20 s, and then in doubt | 2 | 1.1% | 1.5% | |
| `R5`: overflow alone never makes a suspect, only a doubt | 0 | 0.3% | 0.9% | `needle` then fails on 6 seeds of 6 |
| `R5 G R6`: it does if the packets beside the victim's are spared | 0 | 0.3% | 1.2% | `needle` holds on 6 of 6 |
| `R5 G R6 M`: the same, and no copies for ten minutes | 0 | 0.4% | | the first of the three rules below. On nine seeds 1 misses, against 0, and `final_loss` is 1.3% in both |

**A wrong guess, for the second time:** that an honest queue must clear itself by copies. The last two rows differ in just that. What cost loss was that a suspect keeps traffic on a detour that loses up to 40%, and a doubt does not.

`R3` made starving traffic too wait for copies: each that was lost began the suspect's pause again. `open/two-attackers-that-reset` then failed on 6 seeds of 17, against 3. It was not traced, and is not kept.

## What is kept

**When a suspicion's time is up, copies go home before the traffic.** Before, a victim of an attacker with no verdict went back to it every ten minutes, and lost a few packets each time.

| from the first harm to the last, on six seeds | before | now |
|---|---|---|
| the dropper of `thin-victim-comes-home`, a victim of 5 packets a second, 25 minutes | 1,274 to 1,295 s | 0 to 10 s |
| the same at 150 packets a second | 1,256 to 1,260 s | 0 to 3 s |
| `trickle-behind-resets` | 655 to 830 s | 3 to 34 s on four seeds, and 652 and 698 s on two |

The first column was measured with an early form of the three rules below, which do not touch that return. The rule acts only after ten minutes: 45 random scenarios give the same records as without it.

## Three rules that are not yet in the router

[Their patch](suspicion-three-rules.patch) is against c9a44dbd, and has about 50 lines.

1. A queue that spares nobody is only in doubt, as in the last row above.
2. A loss that its rank should have spared is a thin victim's, however much else goes to that egress.
3. Short doubts go to disk, while there are at most 16. After a restart the router is a suspect for the first 20 to 30 s, so that no traffic begins there.

| rule | `thin-victim-comes-home`: seeds of 12 with harm for over 60 s | before | after |
|---|---|---|---|
| 2 | beside a customer of 120 packets a second | 7 | 1 |
| 3 | the ingress restarts | 12 | 0 |
| none | beside twelve customers of 10 packets a second | 4 | 3 |

**With all three, `long-flows` had a `settled_loss` of 34% on seed 101, against 0.09% without.** Its own seed held, with 0.8%. No more seeds were run, and the cause was not traced, so it may be chance.
The rescued stream began to lose in second 30. The lead: without suspects its ingress kept more traffic on one overloaded way. The next thing to try is rule 1 only for egresses with no rescued customer, and rule 3 by itself, which `long-flows` cannot reach.

Otherwise they did no harm that was seen. An early form held all the marginal scenarios' recorded rates. The last held seven other acceptance scenarios on seed 101, and left the three attackers that struck in the first 30 s of `excuses` within 5.2 s.
Rule 1 has a cost besides: a dropper that keeps the order of a queue, and spares nobody, gets its victim back if the detour loses more.

Two mistakes on the way:

- All traffic is thin in its first moments, so with rule 2 a loss then made a doubt of ten minutes. Two tests of the fluid model caught it.
- `StillNamesTheAttackerThere` failed. It passes today only because the victim goes back to its first attacker, which makes that a suspect again, and so shows the detour to the resumed inquiry. With the patch the inquiry also looks round the routers in doubt.

## The known issues that it should have ended

**None is ended,** and one is rarer. Most are not about forgetting.

| issue | |
|---|---|
| thin-victim-comes-home | the patch mends both of its tests, and a third case is left |
| trickle-behind-resets | 2 seeds of 6 still fail, in place of all |
| between-two-attackers, home-through-the-unstable, back-to-the-excluded | the victim starves, and goes back by choice. See `R3` |
| readmitted-dropper | a dropper can pass the copies, and begin again |
| driven-back-to-a-delayer, silent-dropper-keeps-a-trickle | not tried. The ingress does not notice the harm, so there is nothing to remember |

## What the rule of return costs

- About 60 lines, and one constant.
- After an honest fault, traffic comes home about 3 minutes later, or 10 more if a copy is lost.
- The copies are a sample of up to 3 Mbit/s, so they can miss a small victim amid much traffic. The table knew the victim, and copied it first.
- A doubt for whose trial there is no place ends as before. So the rule does little in a mesh that is full, and it was not measured at 640 routers: no run there lasts ten minutes.

## Edited tests

| test | change |
|---|---|
| `ASuspectThatWasInsideALossySegment.GetsItsVictimBackOnlyIfThatNeedsIt` | after the day it demands that the victim is still away, and then lets the copies pass before the check that is expected to fail |
| the fluid model | carries copies |

## A second reader

`ASuspectThatWasInsideALossySegment` asks more than before: the victim must still be away after two hours. Its expected failure only comes later, once copies have passed.
`FluidMesh` now carries copies, which take lots from the same dice. No limit of a test that uses it was changed.
