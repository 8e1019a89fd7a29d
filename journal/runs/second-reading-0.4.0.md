# A second reading of the tests that 0.4.0 edited

A second reader, who wrote none of the changes, read the edits since 0.3.0 for the accounts, status 0, dates, the operator's word and the seal's wait.
Tests of the edge, the host and drains are not covered. What no table names was as strict, or stricter. Nobody else has read the mends.

## Looser without need, and mended

| where | what had slipped | mend |
|---|---|---|
| `scripts/check-run` | Unedited, so 37 s without a seal passed for 20 s, and a partition excused the epochs of the 17 s before it | Seals count as of 17 s earlier |
| audit, `strain.yaml` | Clocks 10 s behind reached no sealed epoch: the mesh had sealed up to 105, and began again at 119 | 27 s behind |
| audit, `a_running_router_ignores_its_wall_clock` | A router that followed its clock would seal nothing in the window, and so not be judged | A window that ends in a gap is 17 s longer |
| audit | The lab resumes any mesh that asks, so a plain restart that lost the history would pass | A new check of each such word |
| play `amnesia`, row 26 | The cut ends before a wrong seal is due, and the conviction voids it | Neither router may have begun to seal |
| `AMeshThatGoesBackInTime`, `AMeshThatGoesBackBeforeItsFirstProof...` | The wait was added twice, so sealing could return 17 s later | The old slack |
| `forgetting_test.cc` | "Sealed nothing" missed a seal that had not waited | It counts those too |
| `test_resume.py`, `test_own_keys.py`, `test_host_clocks.py`; `GoesOnSealingIfItHasLostNothing` | Asked about seals before one could well be due | They ask for `seals_from` |
| `test_host_clocks.py -k dates_stay` | Noted the dates after setting the clocks | Notes them first |
| row 28, `test_verdict_with_gaps.py`, `test_signed_answers.py -k f_liars` | Took any status, or any names | The exact ones |

The C++ mends were compiled but not run. Their two limits come from the same scenarios in `tally sim run`, and the audit was tried on simulated runs only.

## Still looser

| where | how | why |
|---|---|---|
| row 18, and the audit's `every_partition_goes_on_sealing` | **32 s without a seal pass, where the limit was 15 s.** A fault in the next 17 s excuses more | Forced: one late record voids 21 epochs, and not 4. The slack of 11 s is the same |
| row 69 | "At once" is 21 s | Forced |
| row 70 | "Within a week" tests nothing | No week is left |
| every check of agreement; `a_quiet_router_seals_every_epoch` | The 20 epochs before a crash, a stall or a late record are not sealed, so not judged. A fault of under 20 s that ends with a late record cannot show a wrong seal | Forced |
| the operator of the simulator and the lab | **Resumes a host without NTP as soon as it waits. 20 of the 58 regressions that step a clock get that word**, which is neither a first start nor a reboot of all | Forced, once only a router's own host bears out the time |
| that operator's tolerance | Went from 2 s to 3 s after `ALongLineWhoseClocksErrorsAddUp` failed | 3 s is the deleted rule's bound. But a router 2.4 s from a synchronised host now needs the operator, and the test hides that |
| `resume_if_all_wait` in `tests/e2e`; the lab outside the audit | Gives the word without asking whether the hosts rebooted | **Not forced, and not mended.** The simulator, the audit and row 69 do ask |
| `TakesBackRoutersThatRestart...`; `test_every_answer.py` | Each allows one more alarm, by name | Forced |
| `test_host_clocks.py`, and tests of guessed times | Each host needs NTP or a word, where one served | Forced |
| `IdleLine::sealing` | In mid-test, a router that has only begun counts as sealing | Nearest form. The last such set must make a seal |
| `TwoKeysThatFloodInTurn` | Demands one of its three kinds of seal, and not all | The others fall into voided epochs |
| `StopsNoSealButThoseJustBefore...`, `...WasAway` | Allow 28 skipped epochs, and a `partial-` seal | Forced by the fix of verdict-missing-from-seals |
| `MakesARouterKeepFew`; `SealWhatAllVersionsOfASlot...` | The bound grows with `kLongestLead`, which went from 11 epochs to 28. 65 seals in 160 s, and not in 80 s | Forced. The second compares every epoch instead |
| `ARogueWithADeadKey...` | At its old time the control allows `accused:m3:n2`, the rogue's own link | Forced: the pardon's epoch is still open |
| `test_event_log_open_bugs.py` | An end may read earlier than its beginning, if the answer says why | Forced: dates do not move |
| regressions that step a clock back by 10 s | Reach no sealed epoch | Each steps only one host. Those that step several go back 30 s, or a second at most |

`scripts/planted-bugs` was not run, so it is not shown that random runs still catch `seal-despite-late-record`.

## Even the looser limit was broken

Each of these was played once, and no check was changed for it.

- **Row 18, in the play `liars`,** on one core. p4 had a torn disk, and caught up at second 81. The pardon at 98 brought an old accusation, which voided all its open epochs, and it first sealed at 125.
- **The audit's `hostile`, simulated** with little background traffic. An author that is late from second 5 kept routers from their first seal until 34. With 0.3.0 that gap is 4 s.

## Can a timeout, a rate, a restart or silence now lead to blame?

No, by reading. Accusations still come only from `Exchange::judge` and `Tracer::accuse`, each on two signed statements, and the tests of contradiction are unchanged.

- Backlogs, stalls and late news only delay or write off a debit, after that test. Every repeat is still `blind`, and so is a summary of a forgotten interval.
- A marker that a queue drops is logged as overflow, like any packet, so its router does not testify that it passed.
- A finding still waits for the same witnesses. A dead key's records are stored for 17 s longer, for the open epochs, and no correct router is convicted in that test.

## Four arguments

| page | finding |
|---|---|
| [dead-keys-convict](../bugs/open/dead-keys-convict.md) | Stands, given promise 8: four signers of seven are no quorum |
| [old-disk-lifts](../bugs/open/old-disk-lifts.md) | Stands, given bounded storage. An author could rank new branches lowest, but then a new verdict falls: the page now says so |
| [empty-pair-votes](../bugs/open/empty-pair-votes.md) | Stands for forwarding. For the seals it is a decision, and no proof: a wait would end them, and promise 18 gives way elsewhere. Such a seal does break no agreement |
| [snapshot-is-lossy](../bugs/open/snapshot-is-lossy.md) | Stands for the epoch. The set can differ if only a liar runs on beside it. A second rollback's verdict is a trade-off, and not impossible to avoid |
