# A second reading of the work on speed

A second reader, who wrote none of it, read the changes from dcf500b4 to 7e58d058: what blame rests on, the edited tests, and three arguments.
Only the first find was shown by a run. The others come from reading, and are given as they stood at 7e58d058.

## Found

No way was found to have a correct router accused.

| where | the case | the smallest fix |
|---|---|---|
| `Ledger::submit` | **A conviction could fall in silence.** Its note went to the disk while an earlier lifting was still on its way there, and so did not count that. When the conviction fell, the old lifting passed for its end, and nothing was `lapsed` | Mended in 72e35819: the note waits if a pardon is pending. `AConvictionThatReachesTheDiskJustBehindAnEarlierLifting` fails without that |
| `Overload::on_stall` | The shortage takes more than `f` neighbours, but the stall only one. In a shortage, a liar that answers probes late stops its neighbours suspecting any route for delay or resets. It also lengthens all their dead times, and delays their advertisements | Take the router's own stall, or the (`f` + 1)th longest of its neighbours' |
| `Refusals::survey` | After a rotation, liars on every way to half of the mesh can [stop seals](../bugs/open/stale-site-seals.md) by their bare word, even once they are convicted. That narrows frozen promise 18, and no test makes the claim | Disregard a convict's word, and list the rest in `docs/limits.md` |
| `may_flooding_be_behind` | A slow neighbour's lost session resets the 10 s. So one that fails every 9 s in a storm never stops the seals | Hold the count while that link is down |
| `LossJudge::on_silence` | An interval that was asked about once counts as losing, even if the judge stood still in it. So fewer than nine can make a sound segment `lossy` | Count it from the second question, if promise 2 has the time |
| acquittals | A dropper that lies low gets its victim back after 200 copies, if the detour loses 2%. That is rationed, but `docs/limits.md` lacks it, and no test of steering has such a dropper | A row, and a test |

## Read, and found sound

| what | what was checked |
|---|---|
| GHASH | It reads nothing outside a text of any length, and is chosen only where the processor has it. The comparison with the library was run |
| NH, and [the log's bound](../decisions/vector-hashes.md#the-logs-bound) | The key is long enough for both passes, and the second gets a fresh block. The overlap keeps inputs of one length apart. The lengths keep the three branches apart, and multiply-shift has the bits that it needs |
| traces that read what is held once | A print follows from the stamp alone, and catches up with a datagram that grows. Both of an ingress's shares are searched |
| the forwarding table | Routes are compared whole. New blame and certificates void a clearance as before, and a pardon can only clear more. Counters are found again after a wipe, an interval or another class. A hint of a run is checked in full |
| sending without a copy | Lent memory outlasts the flush, also if the session ends in that turn. No repair can touch it before then |
| ledger sync and the store | Only durable records are listed or sent. A record is spared only a neighbour that has listed that key and epoch. Gathered writes are confirmed after their commit. Only a lab leaves an evidence file's sync to another router |
| the loss judge | A standstill excuses silence no more than it does a summary. A burst is free only in a direction that has had packets in under six intervals, as on a fresh segment |

## The edited tests

Every change to an existing file in `tests`, `testbed` and `examples` was compared with the start. No test that passed has become an expected failure, and no scenario has changed. What the table does not name is as strict, or stricter.

| test | |
|---|---|
| `ASplitFlow.IsDrawnToARouterThatItsIngressSuspectsOnlyIfThatPassesCopies` | **Looser.** It looks once, after 60 s. Its suspect now drops, and so would drive off a flow that was wrongly drawn. It should look every second |
| five tests of steering whose suspect now drops 5% | Looser by design, as copies may acquit. Each still shows that the victim keeps off a dropper |
| `test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained` | As strict. But neither version checks that the doubt is still advertised at the kill |
| `trickle-behind-resets`, `overflow-shuns-the-lossy` | Expected failures that try further seeds. A fix must now hold on all of those |
| the simulator's price of a search | It follows the routers passed, so simulated shortages are milder where searches stop early. So are real ones |

## The arguments

Neither that of [paused-answers](../bugs/open/paused-answers.md) nor that of [next-hop-falls-to-a-shorter-route](../bugs/open/next-hop-falls-to-a-shorter-route.md) is a proof. Their pages say why.

## Not read

The guided search and its heap, most of the steering's changes, the copies of counts, the routes for FRR and NAT, the firewall's sets, the benchmarks, and the move of the folders.
The page's login and `tally diff` were only skimmed, and the fair queues read only for what a trace finds in them. New tests were not read for their strength. Nothing was run but the tests of lapses and of the two hashes.

## Later changes

Another second reader, who wrote none of these, read them without running them.

| change | finding |
|---|---|
| The second staller in `stalls_test.cc` | Needed: the first rig showed just what one liar must not be able to do. Its case is a test of its own, and the limits are the same |
| [Repeats that are dated back](../decisions/dated-back.md) | No way found for two routers to seal an epoch differently. The model does not cover it |
| `test_exposed_next_hops.py` is deleted | With the design that it tested. The test that it had replaced is back as it was |
| The guided search, dark sites, acquittals, the page's login and `tally diff` | No fault found |
| `test_old_images.py` waits for status 0 | This and the rows below are by a further second reader, who also wrote none of it and ran nothing. The test was wrong: a router may run before most have joined it, and `docs/answers.md` then demands status 3. The new one checks name and date on the same first answer and on each later one, and still demands a 0, though within 60 s |
| `test_folder_commits.py`, `test_diff.py` and the dissector | As strict. `diff` is excused as only reading, and a new assertion shows that it leaves the folder's files alone. The dissector's test only gains a case. The cause of its one failure is still inferred |
| Copies acquit no router that resets its links | `relapse_test.cc` is byte for byte as at 0640c184. The rule is sound: it only withholds trials, harm ends one that is under way, and an excused failure takes the mark back. A restart forgets the mark, as it does the pauses |
| [Rival findings](../decisions/findings-by-offers.md#rival-findings) | No new way found to lack a conviction for good, or to seal differently. What is not asked for would have been refused, and an earlier date is still fetched. Blame is offered again within 2 s of a pardon or a new `f`, and a new session sends it whole. But a rival that is not fetched is not shelved either, so more rests on that second offer. The change brought no test of a rival round a pardon or a higher `f` |

## The checks

| change | finding |
|---|---|
| `promises/shim.c` | Read by one who did not write it. It keeps a compromised router on the library's GHASH, where the shim's hook is. No check changes, and the shim still does harm. Correct routers are untouched |
| `test_work.py` | Likewise. One figure is lower, and four counts of the attacks are new. None is looser |
| `testbed/checks` | Only [the move](../decisions/the-move.md) touched them, and only names and comments. The script's author compared them word by word; nobody else has |
