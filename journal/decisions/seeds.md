# Tests that do not pass by luck

A simulated run repeats exactly, but any change to the router redraws it. A pinned scenario that fails on a third of all
seeds therefore tests its seed. One extra random draw turned eight tests of d0ea2076 red, and each was "mended" by editing the list of expected failures.

**Decision.** A scenario that has been seen to fail runs on 20 seeds, and is judged by how often it fails, against a count recorded from d0ea2076.
Each part of the core has its own random stream. **The aim of under 1% false alarms is met for the counted tests, and missed for the whole gate:** see [what is left](#what-is-left).

## What d0ea2076 does

Some 9,300 runs of its 299 pinned scenarios, of two kinds. *Other seeds:* 19 for each regression file, 8 for each random scenario, and 38 to 100 for those that had failed.
*Redraws:* the own seed ten times, with only the routers' random stream salted, which is what a harmless change does.

- A redraw changes the outcome of 7 to 13 scenarios, and never of none.
- 30 scenarios fail on their own seed in some redraw, on average in 45% of them. Other seeds predict that badly: `seed-7034899` fails 9 of 11 runs on its own, and on next to no other.
- No run blamed a correct router or lost a verdict.
- **`stored-beyond-the-horizon` breaks "epochs agree" on 15 of 57 other seeds**, and in no redraw of its own. That is [empty-disk-seals-twice](../bugs/open/empty-disk-seals-twice.md). It gets no allowance, and stays pinned as it was.
- New: [unstable-after-a-step](../bugs/fixed/unstable-after-a-step.md). `seed-9001232` called a sound segment `lossy` on one seed of 19, which was not traced.

The record in `tests/sim/expected-failures.txt` is of seeds 1001 to 1019 and those from 1 up, as many as there was CPU for. 200 were meant. A line's bug is that of its symptom, and few runs were traced.

## The rule

| test | fails if | false alarms, by the record |
|---|---|---|
| any run | blame, durability or agreement breaks, or the own seed breaks a check without a line | none known |
| each of 44 lines | its count on 20 seeds is beyond the 99.99% bound | 0.2% for all |
| each of four checks | the sum over its lines is beyond the 99.9% bound | under 0.4% |
| checks without a line | more than two of the 800 further runs break one | about 0.2%, from three such runs in 2,200 |
| each of nine bugs | it shows on no seed, of up to 300 | about 0.3% |

The bounds are beta-binomial, since the record is itself a sample. An own seed that has failed counts as a toss of a coin. `scripts/seeds --record` lowers a count only if Fisher's test says that it fell (0.1%):
a record that followed every lucky count would sink below the truth. The cases are separate processes of five runs, so they leave their outcomes in files beside the program, and each judges the sums so far.

It costs about 1,030 CPU seconds on a busy machine, where the same scenarios took 50. That is twice the aim of 500: twice as many scenarios are marginal as was thought.

## Harmless changes

The counts are of "traffic keeps flowing", "lasting harm is excluded" and "the scenario's limits are met". The first 40 lines expected 136, 34 and 41, and allowed 167, 48 and 49.

| change | counts | counted tests that failed | pinned scenarios without a line that failed |
|---|---|---|---|
| the split into four streams | 128, 29, 40 | none | none |
| an extra draw in each stream | 125, 38, 40 | the search for `driven-back-to-a-delayer`, ended after 100 CPU s, and rewritten since | `seed-1043289473`, `soak-19` |
| audit tick 35 ms for 40 | 130, 39, 40 | none | `seed-1043289473` |

`seed-1043289473` had failed one of 57 runs at d0ea2076, and has a line now, as have three more such. `soak-19` held in all 149, so it has none.

## Planted bugs

Each was planted in d0ea2076, and both forms of the pinned tests were judged on the same program. Seven of the 18 patches in `tests/sim/planted` no longer applied, and were rewritten.

| bug | old | new |
|---|---|---|
| 16 of `tests/sim/planted` | caught by a scenario that has no line | the same run, so caught |
| `no-floors`, `overflow-unseen` | missed: they need scenarios of their own | not run on further seeds |
| a bucket's patience wears four times as slowly | 5 marginal scenarios fail anew | caught, as `fuzz-85` breaks an unlisted check on its own seed, which may be luck |
| a probe costs eight times as much | 6 fail anew | counts 152, 35, 42: within their bounds. But two scenarios without a line fail, so both forms catch it |
| ordinary customers weigh a quarter as much beside victims | 2 fail anew | counts 130, 43, 40: missed, and no scenario without a line fails |

So the marginal scenarios' old tests went red for the last two, and their counts did not. But the old tests went red for all ten redraws as well, so their alarm said nothing. The sum catches about a quarter more failures, and not less.

## The acceptance scenarios

Four flipped when the streams were split and the wire changed. Each was then run at d0ea2076 on other seeds, to tell luck from a regression.

| scenario | figure | d0ea2076 | today's code | the test now |
|---|---|---|---|---|
| `calm-after-storm` | `settled_loss` over 2%; over 6% | 30 and 8 of 100 seeds, at worst 12.5% | 6 and 2 of 21 | 20 seeds: at most 13 and 7, and none over 25%. Every other check holds on all |
| `long-flows` | `settled_loss` over 1% | 3 of 20, at worst 8.5% | seed 101 of three, with 2.7% | 20 seeds: at most 10, and none over 17%. Every other check and limit holds on all |
| `cascade` | `outage_s`, limit 2 | 8 on its own seed | 2 | One run, with the same ceiling. It no longer has to miss |
| `excuses` | `bypass_s`, limit 10 | 12.5 on its own seed; 6.2, 14.3, 7.4 and 22.2 on seeds 1, 2, 6 and 7 | 21.75 on its own seed | One run. It no longer has to miss, and keeps its ceiling of 15, **which it fails** |

The first two now catch less of a small rise in `settled_loss` than three pinned seeds did, whose alarm came four times in ten with no rise at all. `long-flows` costs the gate 2,600 CPU seconds more.

**The ceiling of `excuses` was raised to 23, and put back: that was a loosening, and a second reader did not pass it.** One run costs 2,500 CPU seconds, so 20 seeds do not fit the gate, and one run cannot tell a regression from a redraw.
The 23 was the worst that the release gave. The reader's objections stand: that run would itself fail this test, and today's code has not been run on those seeds.

- At d0ea2076, seed 7 also calls **164 sound segments `lossy`**. So did the own seed at 516b3c0b, with some segments, in one draw of three that today's commits gave. The test still allows none, so it will flip.
- Seeds 3 and 5 at d0ea2076, and seeds 1, 2 and 3 at ffdf4c53, were stopped after 50 minutes of one core, at 11 to 14 GB. The others had ended within 42 minutes. They were probably in the same storm of verdicts, which was not checked.
  If so it struck 3 of 7 runs of the release, and 4 of 6 of today's. **Seeds 1 and 2 ended at the release and not today, so a regression is not ruled out.** Next: those seeds on both, with threads, and the cause of the storm.

## What is left

- **Scenarios without a line still flip.** Some 255 have no allowance, and each fails perhaps one redraw in 500. That made one of the three changes above red, even with today's lines.
  More runs find more of them, but never all. One allowance for all of them together would end it, but would excuse one real regression at a time, so it was not given.
- **Other simulated tests flip too.** The split flipped four of some 1,400 C++ tests, which are mended below. Only that one redraw was run, so more remain.
- **`cascade` and `excuses` run on one seed each**, as 20 would take longer than the whole gate. See [the acceptance scenarios](#the-acceptance-scenarios).
- **The search for a rare bug** takes 10 to 20 CPU seconds on average, and now and then over a minute.
- **The sums could be tighter.** Their seeds are fixed, so redraws scatter less than the bound assumes. A record of the very same runs over ten redraws (`sim::Options::redraw`) might allow about 150 for 167.

## Tried, and wrong guesses

- To run the other 19 seeds only when the own seed fails costs next to nothing. But it can only pass where the old test failed, so it is weaker.
- To show a rare bug by moving the events 10 ms at a time showed `driven-back-to-a-delayer` in 5 runs of 20, but only with that program's draws. Redraws show it in 3 of 50.
  `home-through-the-unstable` showed in none of 54 such runs, so it has a variant with lossier wires, which shows it in 9 of 100.
- `APlot` with `frame` was thought to fail because no harm was done. On its seed the harm came too late to be timed. Both happen.

## Edited tests

| test | demanded before | demands now | strictness |
|---|---|---|---|
| the 42 listed scenarios of `Fuzz/Batch` | own seed: every check holds, but a listed one must fail | `AMarginalScenario`, by the rule above | One failure of a listed check on the own seed now passes. A listed check is now bounded, and 19 more runs must keep blame, durability and agreement |
| `OnEverySeed` (three), and each line's duty to fail | the bug shows within 20 or 200 seeds, and no one is blamed | `AKnownBug`: each bug shows in its likeliest scenario, with blame, durability and agreement kept | A bug must show, where each line had to. `home-through-the-unstable` shows in a variant. Not run under sanitizers |
| `inquiries-crowd-summaries-seed-3.yaml` | two checks fail | deleted | Seed 3 is among the 20 of the original |
| `AnExpectedFailure.NamesOneCheck…` | deleted in cd302bfa | restored | Stricter |
| `AnIngressThatIsWithinItsShare` (two) | controls lose under 2% on seed 1 | counts at 2%, recorded as 1 of 40 and 84 of 100. The second also at 4% (40 of 100). Its bug shows on some seed | The second control held by luck, and its count at 2% bounds nothing |
| `AHundredStreams` | no violation on seed 1 | a count, 29 of 80, of "traffic keeps flowing" only | The wrong check that it guards against would fail on every seed |
| `AFlowWhoseTransitRouterCrashes` | median of 24 seeds under 500 ms; one of them reaches 700 ms | the same of 72 seeds; a count of those that reach 700 ms (1 of 100); the bug shows under twice the load | The same median, better estimated, and a new bound |
| `APlot.DoesNotDelayTheVerdictOnAnotherRouter` | four checks on seed 1 | the same, going on to the next seed while harm comes too late to time, or never | Unchanged where the dropper strikes by second 18 |
| `edge-of-life` | three seeds hold | 20 seeds: a count, 6 of 200, of verdicts without blame and lasting loss | It allows 6 of 20, so it catches less until four runs in ten fail, and more from there |

Under sanitizers a counted test runs its own seed only, where it can fail by any check but the counted one.

## A second reader

**What holds.** The replaced tests keep their scenarios, checks and limits, and their own seeds. Blame, durability and agreement fail at once on any seed. The beta-binomial bounds were worked out again and agree: 0.2% of false alarms for the 44 lines,
and sums of 169, 49, 49 and 9. The records of `AnIngressThatIsWithinItsShare` were run again at d0ea2076, and came out the same. The other records and the planted bugs were not run again; the patches all apply, but there are 17, and not the 18 counted above.

**Tightened.**

| test | the gap | now |
|---|---|---|
| The 13 lines whose own seed `holds` | A regression file is kept for its own seed. The old bug could come back on that seed alone, as one failure among the 6 to 14 allowed | If the own seed fails, it is run with five redraws, and must hold in one. That costs nothing while it holds |
| `edge-of-life` | It allowed 6 of 20 | 9 of 60, at a false alarm of 0.04%, for about 40 CPU s more. Today's router fails 2 of 100 |
| `AnIngressThatIsWithinItsShare` | One count allowed 20 of 20, and no count bounded the size of a loss | That count is gone. The mean loss of 20 seeds must be under 1% and 7%, where 100 seeds of d0ea2076 give 0.13% and 4.3%. The first record is 3 of 100 |

| share of seeds on which `edge-of-life` fails | 3%, as recorded | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|
| caught by three pinned seeds | 9% | 27% | 39% | 49% | 66% |
| by 6 of 20 | 0% | 0% | 2% | 9% | 39% |
| by 9 of 60 | 0% | 7% | 41% | 79% | 99% |

**Still less strict than before.**

- "At least as often as the old test" is not shown. Of three subtle planted bugs the counts caught none, and one passed the new form altogether. The old alarms were mostly noise, but they were alarms.
- 26 scenarios that had to hold now have a line. Six lines allow 20 of 20, and are bounded only by their sums: among them `fuzz-53` and `seed-618561174`, which held on their own seeds. On a line whose own seed `fails`, an old bug that comes back on that seed alone goes unseen.
- `edge-of-life` catches less while under 15% of seeds fail. `AHundredStreams` allows 16 of 20, which guards only against its wrong check. The second control of `AnIngressThatIsWithinItsShare` is held to about 1.6 times its mean loss.
- **`LosesNothingToJunkThatIsCalledProtected` shows no bug.** At d0ea2076 the junk costs 3.7% on average over 100 seeds, and the control 4.3%. The old test held by the luck of seed 1, and the new expected failure would outlive any fix.
  `false-victims` is shown by the other test of the two.
- `APlot` may skip seeds without a bound below 20, and under sanitizers the median of `AFlowWhoseTransitRouterCrashes` cannot fail. `calm-after-storm`, `cascade`, `excuses` and `stored-beyond-the-horizon` are still pinned.

**The three tightenings, read by a third** (8b8154ec). None is less strict than the form just before it. The allowances and the table of `edge-of-life` were worked out again, and agree. The records were not run again.

- The redraws of an own seed only add a way to fail. They are searched for the one check, so wrong blame in one of those five runs would go unseen.
- The first count of `AnIngressThatIsWithinItsShare` allows 6 of 20, where it allowed 8. The count that was deleted allowed all 20. Under sanitizers the two means divide one seed's loss by 20, so they demand next to nothing there.
- Against d0ea2076, both controls are still less strict on seed 1, and `edge-of-life` is where few seeds fail, as the list above says.

**The acceptance scenarios, by the same reader** (6c9c6c72, 82ee9568). Read, and the allowances worked out again; no scenario was run. Scenarios, limits and own seeds are unchanged, and every other check must now hold on 20 seeds where it held on three.

| test | less strict than at d0ea2076 |
|---|---|
| `long-flows` | **Yes, the most.** It had to hold. Now 12 of 20 may miss, by any amount, and the test then passes with no known bug named. If 30%, 50% or 70% of seeds miss, it notices in 0%, 13% and 77% of cases, and three pinned seeds did in 66%, 88% and 97%. Its own seed was the acceptance test of [protection-wears-out](../bugs/fixed/protection-wears-out.md), which could come back there unseen. A longer record, a ceiling and a known issue would narrow this |
| `calm-after-storm` | Yes. One of three seeds had to hold, and none could pass 6%. Now 13 may miss, and 7 may pass 6% with no ceiling, though the known issue says 13%. The record shows that the old ceiling held by luck |
| `cascade`, `excuses` | In one way: they no longer have to miss, so a fix goes unnoticed. Nothing worse passes than before |
| `home-through-lossy-wires` | No: it had a line, and now must hold |
| `open/home-on-another-seed` | No: its line replaces that one, and allows fewer. Its 6/700 is the original's old record, and today's is 4. Seed 251 was picked to fail, so after a redraw the search may need 600 runs, and find nothing 3% to 18% of the time |

The two edits for Clang's sanitizers (7d976a90) lose nothing: `lure_test.cc` leaves out its memory limit where it always did, and `Row` drops what is sent to a router that it does not have, where it read past the end.

## Failures that were looked at again

| case | found |
|---|---|
| `AHundredStreams` | No stream starves. On 30 seeds, the streams' counts have a mean of 10.9 and a variance of 10.7, and 12 were silent for 39 s where chance predicts 11.6. The check allowed each stream one false alarm in a thousand, at any start. Dividing that allowance among the streams also loosened 17 other scenario files, so a second reader undid it. The test now allows only silences of 39 s or more, and only as many as chance explains: 6 came on 20 seeds, and 7.4 were expected. A second bounds the variance, and asks for a packet of each stream |
| checks without a line | Two runs could break any of four checks, for no named bug. Now only "traffic keeps flowing", by a line that lays it to [starving-streams](../bugs/open/starving-streams.md) |
| `seed-16002324` | A stream starves on 2 of 120 seeds, as at a01601c2. On seeds 8 and 11 it begins when the `lossy` verdict moves all traffic to links of 0.12 Mbit/s |
| random 771203116 | Two attackers advertise a link that is down. One packet is lost as the ingress leaves it, later than the check excuses. It fails on 4 of 30 seeds, and on 17 of 60 at a01601c2 |
| random 771203218 | [waits-for-the-operator](../bugs/open/waits-for-the-operator.md), by its alarm, but on 30 of 30 seeds, and on none of 20 at a01601c2. A router with an old disk has one correct neighbour, which has restarted with its store whole. That one seals, but does not vouch while an attacker keeps the other half of the mesh away. [The wait is needed](../bugs/open/waits-for-the-operator.md#beside-a-router-that-has-only-restarted) |
| random 771203879 | [needless-congested](../bugs/open/needless-congested.md): an old disk beside an attacker. It holds on 30 other seeds |
