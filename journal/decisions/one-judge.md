# One judge of loss, one state of overload

## The problem

A review of d0ea2076 found three things that a newcomer could not look up.

- **When is a segment `lossy`?** Fourteen places gave a verdict without proof, eight of them in `account.cc`. Each chose its own verdict, probation and words. Four thresholds judged the same loss,
  and none could be tested without a chain of routers.
- **Is this router overloaded?** `Strain` had twelve yes-or-no questions, asked in 17 files.
- **What does the switchboard decide?** `parts.cc` and five files beside it held the policy on hold-downs, flooders, `f`, pauses, a failed disk and the operator's key.

The review had switched off 19 rules, and 18 broke a test. So the rules were to be gathered first, with no change of behaviour, and merged afterwards if they could be.

## What was done

| step | now | lines in the core |
|---|---|---|
| [overload](../../src/core/boundary/overload.h) | One set of five symptoms, read as it is now or since a time. It replaces nine questions. The other three are about something else: stale input, one neighbour, and whether to tell the neighbours | +25 |
| [the judge](../../src/core/control/audit/loss_judge.cc) | Seven thresholds in one table, which one function reads. It has no clock, map or ledger: it marks the entries and returns charges. [Another table](../../src/core/control/audit/offences.h) gives all 19 offences their weight, verdict and probation. The penalty has one entrance in place of seven | +176 |
| the switchboard | Policy went to `hold_downs`, `flood_watch`, `disk_failure` and `key_rotation`, and into `history`, `roll_call`, `readiness` and `journal`. A poll is four named steps. The daemon is told that a record is stored, and no longer looks for that word in its log | +148 |
| repeats | Six small pieces of logic are written once | +7 |

**The core grew, by 356 lines and two constants.** The review had expected the first two steps to save 250 lines. But a table and its types are longer than the conditions that they replace, and each new part has a header and a list of references.
The order of a poll's steps still matters. The daemon and the commands still compare the words of the status and of the log, which are their interface.

```
git grep -h '' COMMIT -- src/core | wc -l                            # lines: 22,726 at d0ea2076, 33,500 before this work
git grep -hE 'constexpr [^(]* k[A-Z]' COMMIT -- src/core | wc -l     # constants: 405 and 576
```

## Why the core did not shrink

- **Repeats.** A search of `src` found 21 pairs of places with six like lines. Eighteen are alike only in shape, as lists of fields are. With runs of three lines, most exact pairs in `.cc` files are `using` declarations.
  The six that were merged were found by searching for idioms, such as `exp2`.
- **Dead code.** A count of each name's uses found one unused function of one line, and no unused constant.
- **Old versions.** All that names one is there to open or refuse an old store, evidence file, certificate or key folder.

The 10,800 lines since d0ea2076 are features, mostly in `router`, `link` and `forward`. To lose them, features must go.

## That nothing changed

`tally sim fuzz --digests` was added for this. The two programs were built just before the four steps and just after them.

| check | result |
|---|---|
| 300 random runs from seed 47100000, and 40 with `--no-attack` from 47200000 | the same digests |
| 16 example scenarios, among them `blackout`, `erase`, `edge-of-life`, `pulse` and `rolling-pause` | the same files, but for measured CPU time and memory |
| `honest-storm`, `long-flows`, `calm-after-storm`, `flood`, `site-lost` | not compared: they outlasted the time that they were given |
| the old and the new class of overload, side by side for 5 million random steps | the same answers, in 24 different states |
| the C++ suite | all 2,345 pass |
| the planted bugs `free-outages`, `free-strikes` and `no-probation` | still caught |

I first took the random runs for enough. Trial b below changes none of 60, so they say nothing about storms and shortages. That is why the two classes were compared directly.
`scripts/planted-bugs` turned out to be broken since `tally-lab` was split off: its sound copy of `tally` could not simulate.

## Merging rules: five trials, none kept

[The patch](one-judge-merged-rules.patch) chooses one by the variable `VARIANT`. Each ran the 1,256 quickest or most relevant C++ tests, without the judge's and the overload's own, and 60 random runs, of which none failed.

| trial | tests that fail | runs that change | why not |
|---|---|---|---|
| a. a pause, a lag and shedding are one symptom | 1 | 17 | a judge that merely lags lets a silent dropper go |
| b. a storm and a shortage are one | 0 | 0 | faulty routers can cause a storm, and a shortage stops all debits |
| c. every rate is of the packets that the judge's own queue passed | 0 | 0 | it saves one column, and no rule. A judge with a full queue would condemn sooner, which only a large, full mesh could clear |
| d. late packets are exempt from every threshold | 4 | 0 | junk then covers a dropper on a long route |
| e. no threshold of 1% in a minute, since strikes and the 1.7% follow it | 18 | 22 | a dropper whose judge restarts outlasts promise 2's minute |

Each of the five fails a unit test of the judge or of the overload; the one for c was written after the trial.
Trials a and b together are the review's scale of fit, behind and shared. The symptoms differ in who can bring them about, so the state is a set and not a scale.

## Tests that were edited

`penalty_test`, `holdoff_test`, `inquest_test` and `overload_test` (once `strain_test`) call the new names, with the same values and expectations. `AProbationThatHasBegunAgain` made up a `lossy` verdict of 30 s.
No decisive offence has that pair, so it now uses one that is `unstable` for 30 s. It checks only the probation's end.

**A second reader** compared the edited tests of overload, penalty, hold-off, inquest and probation with the old ones. Only names and calls differ, and every figure and assertion stands. The planted bugs were read, not run.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Overload":**

| the router | lagging | shared shortage | storm |
|---|---|---|---|
| counts no strike or failure | yes. But loss that the far end's summary shows still counts, unless the router has another symptom or [drops load](../../docs/reference/policy.md#dropping-load) | yes, and no debit either | |
| begins fewer traces, lone losses first, and holds back test copies unless packets were forged, or a lie on their route is proven | yes | yes | |
| moves only buckets that lose over 5%, and leaves no router for being `congested` | yes | | |
| waits up to 0.5 s between path searches, except for blame | yes | | yes |
| gives every neighbour up to four dead times | | yes | if it or they are slow |
| seals no epoch | | | once it or a neighbour that still answers has been slow for 10 s. A slow neighbour's lost session only pauses that count |

The links of `f` routers cannot keep up a storm. With CPU to spare, a storm slows failover by under 0.2 s.

To a neighbour that lags or is silent in a shared shortage, or lags and has answered 0.25 s late, a router resends only what an ACK reports missing, and the last datagram. The wait for that doubles, up to 2 s.
