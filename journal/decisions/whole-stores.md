# A router proves that its store is whole, or it catches up

**Decision.** A mark on tmpfs proves after a restart that the store is no backup. A router without that proof takes a neighbour's word. If no router has it, the mesh
waits until nobody is left to ask, or for `tally resume`. [The manual](../../docs/reference/policy.md#history) has the rule, and [the guide](../../docs/operate/maintenance.md#when-the-whole-mesh-has-been-down) what to do.

## The problem

Eight bugs had one cause: a router guessed whether it had forgotten something. It guessed from a clock (a disk that had sealed in the last 10 s was current), from a head count (most of the mesh could not all have forgotten),
and from SQLite's log (a bad frame with commits behind it was damage). Each guess had a test that showed routers sealing, or answering, without a verdict that had been confirmed.

| bug | now |
|---|---|
| [damaged-log](../bugs/fixed/damaged-log.md), [restart-changes-probation](../bugs/fixed/restart-changes-probation.md), [mixed-f](../bugs/fixed/mixed-f.md), [lone-router-answers](../bugs/fixed/lone-router-answers.md) | fixed |
| [old-pair-votes](../bugs/open/old-pair-votes.md) | left: a snapshot of memory that nothing gives away |
| [empty-pair-votes](../bugs/open/empty-pair-votes.md) | left: they forward; and a liar's word, to one that hears nobody else |
| [stale-mesh-size](../bugs/fixed/stale-mesh-size.md) | left: an earlier, smaller mesh with its old certificates |
| [empty-disk-seals-twice](../bugs/open/empty-disk-seals-twice.md) | left: the operator waives or overrides the clock |
| [waits-for-the-operator](../bugs/open/waits-for-the-operator.md) | new: the price |

## The options

The figures of this table are from a prototype in the simulator.

| option | what it gave |
|---|---|
| The 10 s rule and most of the mesh | Two backups from 4 s ago sealed 11 epochs behind a cut. A site that was merely stopped for 11 s sealed nothing |
| Every restart counts as an old disk, with no mark | Mends two tests, and breaks four: two sites that restart behind a cut, and two probations |
| A founding command for every mesh | Does not help with backups, and breaks the guide and every rig. It survives as `tally resume` |
| A hash-chained roster, or leases | An operator's folder from a backup forks the chain. A lease lapses behind a cut, which reverses a verdict without evidence |
| **The mark, and closed islands** | The backups seal 0 epochs, and the stopped site seals. With one router of seven away after a power cut the rest seal 0 epochs, where they sealed 877 |

## What each part gains by itself

| part | without it |
|---|---|
| The mark's count | A backup from one commit ago is whole (`AStore.IsNotWholeAsABackup…`) |
| Its id of the run | A copy that has gone its own way, and is further on, is whole (model: `NO_RUN`) |
| Its clock offset | A snapshot of any age is whole once `tallyd` restarts (model: `NO_CLOCK`) |
| The count beside the store | A log that has lost its end raises no alarm. It costs one unsynced write for each commit, and one sync with the next pulse, which an idle router does not pay |
| Closed, in place of most | Three of five seal without the other two's verdicts (model: `MAJORITY`) |
| Closed for Δ and the crossing time | The news of a link overtakes a conviction (model: `NO_WAIT`). It delays the first `running` of a cold start by 3 s; `tally` waits that out |
| Over half of `mesh_size` | One gateway's old certificate closes a site |
| A synchronised clock | A mesh whose disks and clocks all went back seals its epochs again |
| `f` falls only on a full map | Routers that restart behind a cut convict by the lower figure, and take that back |
| A probation that grows is signed anew | An author with an empty disk lifts a verdict of 10 minutes after 30 s |

A waiting router walks its map twice, at most five times a second, and only when the map has changed. A router that has a history does so only after a long stop, until it has rejoined the mesh. One survey takes 0.12 ms at 640 routers and 0.73 ms at 3,200, with 28 links each, on one core of an EPYC.

## What was run

| run | result |
|---|---|
| `promise-check amnesia stale reboot faults split`, once, on four cores | 31 rows held, row 18 in 333 cases and row 19 in 567. Row 26 keeps its two known cases, of the link that comes up. None of these plays tries row 34, or reboots every host with one router away |
| 500 random scenarios, from seed 93000000 | 2 fail, both by [waiting for the operator](../bugs/open/waits-for-the-operator.md) |
| A cold start of six processes in the lab | A router has the history 3.2 s after its links are up. It was not run with 640 |

## Wrong guesses

- **One id for as long as the store stays whole.** That would have kept the proof when a process dies between its first commit and the mark. Spin found the hole in 15 steps: a commit that was never confirmed is copied, and lost;
  the next run makes another with the same count; the copy comes back, and fits. So each run draws its own id.
- **An alarm 20 s after the island last opened.** A random run had an attacker that came and went, so the mesh waited for good and never said so. The 20 s now count from the start of the wait.
- **A table for the count.** It moved the pages of the file, and a cut in the middle then gave a row of junk. The two words of SQLite's header that belong to the application need no change of schema, so old stores are simply at commit 0.
- **Advertisements behind records,** so that no link is heard of before what crossed it. A liar's records could then delay the news of a failed link. The wait does the same for nothing.
- **A store that is not whole forgets its `f`.** While `f` is being raised, a reboot behind a cut would return a router to the lower figure, and could blame a correct one.

## Choices that the design left open

- `tally keygen` still leaves a certificate's size alone when a router comes or goes elsewhere, as row 47 demands. It renews all of them when the mesh has doubled or halved: from there on the whole mesh would no longer be over half of it.
- A router that restarts with an `f` which its map does not bear out is `catching_up` even if its store is whole. The mesh may have lowered `f` while it was down. `tally resume` lets that one router seal by the higher figure.
- A retired router is not waited for, since no certificate links to it. Nor is one whose certificate in the map has a dead key. A pardon does not say whether a new key was given out, so a router with no certificate in the map is waited for even if it has one.
- The simulator says `tally resume` to one router of its new mesh, as the guide does. Waiting for the island moved second 0 by 3.3 s against every timer, and so changed scenarios that aim at one. The lab waits.
- The mark lies beside the control socket, so configurations of 0.1.0 need no change.

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `NoticesThatTheEndOfItsLogIsLost`, `NoticesDamageAcrossTheBorder…`, `AProbationThatHasBegunAgain.OutlastsTheReturnOfAnOldDisk`, `…LetsNoRoutersThatAllStartAgainBehindACut…`, `EmptyDisksThatAreMostOfAMeshInItsFirstWeek` | expected to fail | must pass | The checks are unchanged |
| `AMeshThatGoesBackAndKeepsNoDisk` | expected to fail | must pass; a copy with `require_ntp: false` is expected to fail | The same scenario and limit |
| `test_a_router_that_ran_alone…` | expected to fail | must pass, and be `catching_up` | It demands more |
| `TakesNeitherAnUnfinishedCommit…` | no alarm when the last commit is lost | the same, with the count put back | The count is written only after a commit has finished |
| `KeepsBlameAndPardonsWhateverBecomesOfItsLog` | blame survives every cut, with no alarm | blame survives every cut, with the alarm | Confirmed commits were lost, so silence was the bug |
| `TwoDisksFromAMomentAgo…` | kept disks stood for backups; expected to fail | real copies, a cut at 3 s and a crash at 4 s; must pass | The old rule sealed 11 epochs there |
| `TwoOldDisksThatReachOnlyEachOther`, `OldDisksThatOutnumber…`, `AnOldDiskBehindACut` | a crash of 15 or 16 s stood for an old disk | the same crash is a reboot | The same demands. `ASiteWhoseDaemonsRestartBehindACut` has the restart |
| `TwoRoutersOfAMeshThatHas{GrownToFive,ShrunkToThree}`, `…IsCalledNewWithThree` | the first sealed nothing; the others sealed by themselves | `TwoRoutersOfAMeshThatHasChanged`: no seal and the alarm, then seals after `resume` | Stricter on row 26, and looser on row 18, which is listed |
| `ANewMesh.SealsAlthoughSomeOfItsRoutersNeverStart` | passed because those routers did start first | `AMeshOfWhichOneRouterStaysOff` with empty disks: as the row above | Likewise |
| `KeygenTest.LetsNoTwoRoutersPassForMost…`, `.LetsThreeRoutersPassForMost…`, `.GivesANewKeyNoSizeThatIsOnlyPlanned` | sizes in certificates; expected to fail | three runs of real routers in `test_resume.py` | The minority seals nothing, and the majority does after `resume` |
| `KeygenTest.GivesANewKeyThePresentSize…`, `.GivesANewKeyNoSizeOfAPlan…` | a new key got the exact size, which all routers then took | `.LeavesEveryRouterASizeOfWhichTheWholeMeshIsOverHalf` | No router reads another's size any more |
| `Ledger.HasNoHistoryFromAnOldDisk…`, `…FromATornDisk…`, `.GainsNoHistoryFromHearing…`, `.HasAHistoryIfItsDiskShows…` (now `…AfterARestartIfItHasSealed`), `ADiskThatOnceSealed…`, `ADiskThatBootsWithItsClockBehind` | a history by the 10 s rule | every case, the refusing ones too, starts with the earlier run's mark | The same outcomes at the same clocks |
| The rigs: `Row`, `small_mesh.py`, `plain_mesh.py`, `test_upgrades.py`, and `promises/mesh.py` | | `require_ntp: false`. The two Python meshes keep their marks on tmpfs, and `SmallMesh` waits until all are `running`. The promises' rig deletes the mark when it cuts a router's power | Their clocks are not synchronised. No check changed |
| `test_congested.py` (all that use `BLUFFER`) | the bluffer drops 30%, and nothing is excluded | it drops 2% | Not as strict: see below |
| `test_underlay.py -k a_reload_takes_a_link` | `keygen` changes only b, for both new routers | for the second it changes a and b | a still needs no reload. That its certificate stays as it is, is demanded only until the mesh has doubled |
| `AMeshThatGoesBackAndKeepsNoDisk` (its helper) | `std::views::values` | `max_element`, for Clang 14 | The same value |

## A second reader

Read the code against the design, compared the table above with the diffs, and ran meshes of three to seven real processes.

**Mended.**

| what was wrong | now | test |
|---|---|---|
| One router was stopped, and the mesh convicted another. Then two of its neighbours lost their disks, and the three met behind a cut. All were `running`, and `tally explain` said "No verdict is in force", with status 0. Release 0.1.0 refused if the stop had lasted 14 s, and gave the same wrong answer after 2 s | A whole router that has sealed nothing for 10 s still seals, but vouches for nobody until it meets one that does, or over half of the mesh. So the clock and the head count are back, but only to withhold. To wait for a closed island in place of half would let one router that is never installed make that last, and cost a `tally resume` at some later reboot. [A part remains](../bugs/open/empty-pair-votes.md), as it did in 0.1.0 | `ARouterThatWasStoppedForLong`, `AMeshThatWasStoppedForLong` |
| A waiting router took blame for new by its epoch, which nobody signs. So a liar could date a conviction back, and no alert fired; and old blame that was dated ahead was exported as new. New blame also vanished from the metrics whenever the island was closed | New is what was not on the disk at the start, as the design has it | `test_waiting_mesh.py -k no_date` |
| While `f` was in doubt, `tally resume` said that the router "tells the routers that it reaches", and they all went on waiting | It says that each needs the word | `test_waiting_mesh.py -k higher_f` |

**Held.** 25 rounds of `kill -9` to all routers within 2 s of their start, with one away: no mark was lost. A reboot of all with a convict, and with an accused leaf. Backups from before a pardon, behind a cut. A full tmpfs, which only costs the mark.
An upgrade from 0.1.0 without NTP or tmpfs, and the way back. `f` lowered, raised and lowered again. Two droppers in a mesh that waited: each was excluded, and its victim lost nothing more.

**Seen, and left.** A mark that can be neither written nor removed, as on a tmpfs that is made read-only, takes the router's links down until it can, with an alarm that names the file.

**The edited tests** are all in the table, but for one change of a rig: the simulator resumes its first router, so only the tests that reboot a mesh try a closed island. Each row meets the design's condition, but for the sizes.
The three expected failures of `KeygenTest` had become runs that never tried to resume the minority, and that gave the majority `--despite-partition`. Tried plainly, two of five are resumed and three of four are refused. Both are [expected failures](../bugs/fixed/stale-mesh-size.md) again.
One later edit belongs here: `test_underlay.py -k a_reload_takes_a_link` grows a mesh from two routers to four, which now renews every certificate. It demands that exact list, and still that the far router needs no reload.

**The frozen checks.** `testbed/audit` is unchanged, and `testbed/checks` has one constant renamed. In `testbed/promises`, the rig's deletion of the mark makes a power cut no easier, and `require_ntp: false` leaves the rule for clocks to other tests.
Its checks are as they were.
This reading added a parameter to `SmallMesh.plant`, with the old figure as its default.

**The last three rows of the table,** by another reader. The helper's edit changes nothing. The test of the reload gives up one demand, and the guide says so too.

The bluffer's edit changes the workload of a failing test. It is accepted because the test was wrong: it demanded that a router which drops 30% with no excuse is not excluded, and that held only by the moment of the attack.
Its author found the bluffer `lossy` in 6 of 20 runs of 0.1.0 once the attack began 3 s later, in 16 of 20 of today's, and in none of 20 at 2%. The same mesh in the simulator shows no difference between the two programs:

| the attack begins within 1.2 s of second | 0.5 | 3 | 6 | 12 |
|---|---|---|---|---|
| `lossy` at 30%, of 20 seeds: 0.1.0 | 0 | 0 | 19 | 0 |
| the same at d8c9efc6 | 0 | 0 | 19 | 0 |
| at 2%, of 60 seeds at d8c9efc6 | 0 | 0 | 0 | 0 |

No other verdict than `congested` fell in these runs. Every assertion is kept, and the victim must now be protected after a fifteenth of the harm.
**Less strict:** these tests no longer show what the operator is told of a bluffer that drops much, and none demands the `lossy` verdict that it earns at some moments.

**The restored expected failures of the size,** by another reader, by reading only. The two in `test_waiting_mesh.py` have the sizes of the two in `KeygenTest`, and try them on real routers.
Each is looser in one way: any other exit status, a crash's too, passes for the known bug. The default of `SmallMesh.plant` is unchanged.
**The third was not restored.** `GivesANewKeyNoSizeThatIsOnlyPlanned` expected to fail because four routers, with four more planned, did not pass for most of the mesh. `test_four_routers_with_four_more_planned…` now demands that refusal, with no known bug named.
`test_three_routers_…_seal_once_they_are_resumed` likewise demands the refusal that `test_waiting_mesh.py` calls a bug, so a fix must edit it.

**The bluffer of `test_congested.py` drops 30% again.** At 2% the test was less strict, so that edit is undone. It then failed whenever the attack began in an interval that is counted.

**Its replacement has two labs, and both attackers drop 30%.** The first is the old one, with every old check but that nothing is excluded: there the bluffer's own segment may be `lossy`, and nothing else.
In the second the bluffer does not attack, and the commands, Prometheus and the page must show that nothing at all is excluded.

**A second reader** found the first lab's workload and limits unchanged. The one demand that is given up was wrong: that a router which drops 30% with no excuse is never excluded.
But four more had gone with it, even in runs that exclude nothing: the words of `explain` and `show exclusions`, the metric of exclusions, no alert but the notices, and the page's title and panel.
The first lab now demands each of those again, unless the bluffer's segment is in fact excluded.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `recovery.md`, "A lost or damaged disk":**

| if | the router | you |
|---|---|---|
| it was started with another mesh's files | erases nothing, and waits as with an empty disk. Its drains, counts, learned routes and dates of verdicts do not count there: new ones of the last three go to `mesh-ID` in the state folder | put its own back, unless it is moving there |

**From `recovery.md`, "When the whole mesh has been down":**

No disk can show that it is not a backup. So `tallyd` notes its last commit in a *mark file* in `/run`, which outlives the process but no reboot. A router whose store matches
the mark needs nobody to vouch for it, however long it was stopped: it seals again 21 s after it has exchanged ledgers with a neighbour. Any other needs a neighbour to vouch for it. The mark must be on tmpfs, and in a container on one that outlives the container's restarts. Set `mark`
if the control socket's folder is not, or every restart counts as a reboot. `tallyd --check` warns of that.

A router that was stopped or paused, or could not write, may have missed verdicts, and cannot vouch at once. A neighbour that has rebooted or lost its disk then waits:

| if they reach | for |
|---|---|
| a router that has stayed up | one exchange of ledgers |
| every router, or over half of the mesh with their histories | 3 s; up to 7 s after a pause |
| neither | the cut to heal, or `tally resume` on the router that waits, as below |

So behind a cut, even the shortest restart has a cost: that router seals, but a neighbour with an old or empty disk, or that has rebooted, may wait for you.
That neighbour [may have lost a verdict](../bugs/open/waits-for-the-operator.md#beside-a-router-that-has-only-restarted) that the other never had. Both forward meanwhile.
