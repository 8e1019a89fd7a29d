# The checks that 0.4.0 loosened

A review of f5a8072e listed every test that had become looser since 0.3.0. Each is restored, or replaced by one as strict.
Where the routers cannot meet an old check, it stands beside the loosened one, as the expected failure of a listed bug. No router's code changed for that.

## The checks

| check | in 0.3.0 | loosened to | now |
|---|---|---|---|
| The forecast, in `test_whatif.py` | As first written, after 0.3.0: within 10 points, on a link that the stream fills to 42% | The same on a link that it fills to 10%, so twice the forecast passed | That stays. Two more use a link that it fills to 52%, and demand 10 points there and 2.5 on the wide ones, for 2 s on end. Large packets hold. The first stream is an expected failure of [whatif-omits-datagram-headers](../bugs/open/whatif-omits-datagram-headers.md): [see below](#the-forecast) |
| `resume_if_all_wait` in `tests/e2e` | No word was needed | Gave the word without asking why all waited | It fails the test if any host has had a history since its last reboot. Only `test_upgrades.py` says otherwise, as its old meshes keep no mark in memory |
| The lab's operator, and `Row`'s | The same | The same | The lab gives no word for a history while any router has only been restarted. `Row` gives none if any started whole |
| The simulated operator's tolerance | 2 s, when it was first written | 3 s, after a failure | 2 s. Only `DeliversOnceTheHostsAreSynchronised` asks for 3. Beside it the same run with 2 is an expected failure of [operators-word](../bugs/open/operators-word.md) |
| A host without NTP | Sealed by itself | The rigs' operator resumes it at once | The operator stays, as the manual asks that of a person. `AHostWithoutNtpAmongSynchronisedOnes` plays without one, and is an expected failure of operators-word |
| Row 18 | A seal is made in every 15 s | 32 s | 15 s. A wrong case names [seal-gaps](../bugs/open/seal-gaps.md) after a start or stall, [late-records-worse](../bugs/open/late-records-worse.md) after a record, and waits-for-the-operator in a play's own wait. Any other names no bug. 32 s is a second case, which only that wait explains |
| The audit's `every_partition_goes_on_sealing` | The same | The same, though it said 15 | The same two checks. One whose violations all name a bug prints `known`, and leaves the exit status alone. A doctored gap of 17 s with no cause, which passed, is `BROKEN` |
| Row 69, and each other `must_seal` | A seal is made within 15 s | Its epoch begins within 15 s | Both, and the first names seal-gaps. In the suite: `RoutersThatWereOnlyStopped` and `ARouterThatStallsNowAndThen` |
| Row 70 | Empty disks wait eight days after the founding | The same play, though no week is left | They must also wait on the day of the founding, where 0.3.0 did not. Each wait is 25 s, so that a seal would be due in it |
| Every check of agreement | Judged all epochs up to 3 s before a crash | The last 20 are not sealed, so not judged | `ARouterThatCrashes.SealsEachEpochThatBeganDeltaBefore` is an expected failure of seal-gaps, and bounds the loss at 21. **Those epochs are still not compared** |
| `TwoKeysThatFloodInTurn` | All three kinds of seal | One | Both. The old one fails by late-records-worse |
| `StopsNoSealByADateThatTheMeshHasNeverSeen` | No epoch is skipped | Replaced: 28 may be | Both. The old one fails by late-records-worse |
| `SealWhatAllVersionsOfASlot...` | 65 seals in 80 s | In 160 s | Both. The old one fails by late-records-worse: the worst seed has 4 |
| `MakesARouterKeepFew` | 48 records, though its name said a hundred | 116 | Both. The old one fails by seal-gaps: it keeps 89 |
| `ARogueWithADeadKey...` | Its control has no blame | One accusation is allowed | Both. The old one fails by seal-gaps |
| `test_event_log_open_bugs.py` | A verdict ends after it began | Or the answer says why not | Restored. It holds, so the change was needless |
| `TakesBackRoutersThatRestart...` | No alarm after second 50 | One, by name | Both. The old one fails by operators-word |
| `test_every_answer.py` | No further alert | `TallymeshNeedsResume`, for any reason and at any router, while one is catching up | Only a router that is catching up may ask, and only for a history. The wait itself is the expected failure of waits-for-the-operator |
| `a_lagging_router_seals_nothing_soon_after_a_record`, and its twin | A router that lags makes no seal for 9 s after a record | Every seal waits 20 s | Unchanged, as the new rule is the stricter. The old one gave a record 10 s to cross before an epoch that it counts for was sealed, and now each has 17 at least. A seal of an earlier epoch in those 9 s breaks no promise, so there is no bug to list |
| Five tests of steering | Their suspect passes everything | It drops 5% | Both. `ASuspectThatLiesLow.*` are the old five. Two hold, and three fail by [acquitted-dropper](../bugs/open/acquitted-dropper.md) |
| `trickle-behind-resets` | One seed is expected to fail | Seeds are tried until one does | That stays. `KeepsAThinRouteNoMoreOftenThanRecorded` also counts 20 seeds, against 27 failures of 60 at f5a8072e |
| `overflow-shuns-the-lossy` | The same | The same | Unchanged. It begins with the old seed, which failed at f5a8072e, and [holds now](#a-second-reader). It failed on 52 seeds of 60, so no count of 20 could show it getting worse |
| The data plane's cap | 12,500 lines for two folders | 12,500 and 3,200 | Both. The old one fails by [core-outgrew-its-rules](../bugs/open/core-outgrew-its-rules.md), with 13,250 |
| The core's includes | None points to a later folder | A list of 11 | Both, likewise. The list cannot grow beyond 11 |
| `test_planes.py` | | Skipped on four cores or fewer | It runs on three and four with `threads: 2`. On two, no setting gives a router a control thread |
| `test_known_issues.py` | The README lists every bug that has an expected failure | A limit may leave it | Restored. The 13 limits are the README's last group |

## The forecast

The form with 2.5 points failed in 5 of 30 runs, ten at a time on three busy cores. Eight more runs logged every figure:

| the link `ef`, in percent | |
|---|---|
| the forecast that the test took, 2 s after the stream began | 9.4 to 9.5 |
| the forecast 5 s later | 10.4 |
| the load after the drain, once it had settled | 12.8 to 13.2 |

**The product is wrong, and the test passed by luck.** The forecast lacks the datagrams' headers, so even the settled one is 2.6 points low. But a load is a moving average, and on its way up it passes through the allowed band.
The test passed if it looked in the 0.3 s when `ab` had already fallen below 2.5 and `ef` had not yet passed 11.9. By these figures the first form, on the thin link, passed in the same way.

So the new tests wait for a settled forecast, and then look for 2 s on end. Each passed, or failed as expected, in ten runs side by side.

## Wrong guesses

- That `test_event_log_open_bugs.py` would need a new bug. Its clocks are not synchronised, so the mesh's time never goes back.
- That the tolerance of 3 s hid a host without NTP. It hid a synchronised one, 2.4 s from the mesh.
- That `epochs agree` would notice a host without NTP that never seals. It excuses a router whose clock is stepped, so the new test looks at the seals itself.

## A second reader

A second reader, who wrote none of this, read the changes against the tests of 0.3.0 and of f5a8072e. Of the third list, the checks of rows 125 to 138 were compared with their patch, and the plays were not read. `promise-check` was not run.

**No check that passed at f5a8072e has become an expected failure, or looser.** Each new mark is on an added check. Rows that the table below leaves out are as this page says.

| row | finding |
|---|---|
| The audit's `known` | It may exit with 0, as an expected failure does, since f5a8072e's 32 s still break it. But **it excused too much:** a record that came *after* the gap had begun, and a mere lag, which voids no epoch. Both are `BROKEN` now, with a doctored record each. And `testbed/audit/run` called such a run `held`, where it now adds "but for known issues" |
| The same, still | **Any record in the 14 s before a gap is taken for a late one,** as no event says which it was. So a new bug that stops the seals for under 32 s after a record would pass as `known`. Row 18 names its bugs as loosely, and also after a cut, but stays `BROKEN`. That row breaks in every play, so the exit status of `promise-check` no longer tells a new bug from the old |
| The lagging router | **The argument holds for the routers:** `Epochs::late_for` makes a record late for every epoch that had begun when it came, so one that is in time has the whole wait. **The two tests are weaker than the old ones.** The audit's reads no record, and judges nothing after any host's clock step. Its twin passes over epochs that began before the record came, so its 10 s follow from the wait alone. Neither would notice a lagging router that sealed a late record: that rests on the ledger's unit tests and the checks of agreement. Not mended |
| `overflow-shuns-the-lossy` | As strict: to try more seeds only makes the mark harder to take off. But the reason given is out of date. Since 8aba3c86 the old seed holds, so the old test would now call the bug fixed. It is not: 8 of 10 other seeds fail, and 9 of those at f5a8072e. Nothing guards against its getting worse, as in 0.3.0 |
| The forecast | Stricter than every earlier form: 10 points are a fifth of this load, where 2.5 were a quarter. The average remembers 0.5 s, so a load that is clearly off cannot stay in the band for 2 s. But the workload is new, and **only large packets meet the promise** |
| The lab's operator | Stricter, and not whole. A router that has once rebooted counts as having lost its mark ever after, and one that never restarted is not counted. So a history that is lost in a later, plain restart still gets the word. The audit's check has the first hole too |
| Five tests of steering | The old limits are there. In `...APauseThatGrowsWithEachHarm` the last three pauses hold, but lie inside the mark, so that test would not notice them shrink |
| Every check of agreement | Not restored, as its row says |

Four of the audit's scenarios were simulated, with little background traffic. The mend changed no count in them. Two are `BROKEN`, and just so with the programs of f5a8072e:

- `hostile`: the first seal takes over 32 s, [as was known](second-reading-0.4.0.md#even-the-looser-limit-was-broken). And b1 seals nothing for 27 s after a restart, which is longer than the audit lays to any bug. Not traced.
- `full`: the stream `back` is reordered for 10 s. Not traced.

**Another reader checked the mend of the audit.** It only takes excuses away, so nothing that was `BROKEN` can now be `known`, and the audit's 112 tests pass. A cause still counts up to 3 s into the window that lacks a seal.
`cause_of_gap` in `promise-check` lost only the excuse of a lag: it still names a bug for a record that came after the gap had begun. That changes a label, and no exit status.
