# empty-pair-votes: two routers with empty disks called themselves caught up, and sealed the empty set

**State:** partly fixed; the rest was tried and failed.
**Known issue:** Routers that have all lost their disks, and reach only each other, forward without the old verdicts, though they seal nothing and raise an alarm; they seal and answer without them too if they reach a router that says that it has a history, and lacks those verdicts: a compromised one that is not convicted, or one that has run on behind a cut.

**Now.** Most of a mesh no longer begins a history: all of it must be joined, or the operator must say so. `EmptyDisksThatAreMostOfAMeshInItsFirstWeek` passes. Two things are left. The pair still forwards, for the reason below, and now says so in an alarm. And one liar's word gives a history to a router that reaches nobody else (`AnEmptyDiskThatHearsOnlyALiar`): it has the inputs of `AnEmptyDiskBesideOneThatWasKept`, which must seal. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**A correct router that has missed a verdict.** Its store is whole, so it vouches for a neighbour that had the verdict and has lost it. That neighbour has the inputs of `AnEmptyDiskBesideOneThatWasKept` again, and `ARouterThatHasRunOnBehindACut` is expected to fail. For a router that was stopped, see [the second reading](../../decisions/whole-stores.md#a-second-reader).

**How it showed.** `promise-check amnesia`: two neighbours come back with empty disks behind a cut, and each seals nine epochs without a conviction that all others seal.

**Cause.** Any exchange of ledgers counted as catching up, even with a ledger that knew nothing.

**Fix.** A router has a *history* if its disk says so, or it has exchanged ledgers with a neighbour that has one. The end mark of a ledger says which, and is sent again when a history arrives later.
Without one a router seals nothing and is `catching_up`. A new mesh has none anywhere, so a router also gains one when links that are up join it to more than half of the mesh.

At first that meant the routers that its certificates name, so two at the end of a line were enough. Now each certificate gives the size of the mesh.
And empty disks need the operator's word: `tally keygen` dates the first certificates, or all of them with `--new-mesh`, and that date counts for a week. After it, only a disk that has had a history can begin one again.

**What is left, and why.** The pair still brings its link up, and that breaks row 26 of `promise-check`. No router can hold both that row and row 32 in `amnesia`. Let T be the moment at which `z` and `q4` have been started again.

1. Row 32 wants a link that a crash has failed, and that nothing touches from T to T + 10 s, to be up at T + 10 s. The cut spares the link from `z` to `q4`, so both must have logged `link_up` by then.
2. Row 26 wants each to hold `convicted:p1` at its first `link_up`, since the other correct routers hold it throughout.
3. The play deletes both state folders, and drops all that crosses the cut, both ways, until T + 12 s. So until then their inputs are those of a play in which another router was convicted, or none, and they cannot know of `p1`.

To bring the link up breaks 26, and to hold it down breaks 32. Promise 5 decides: traffic between correct routers flows.
The operator's word does not get round that. With it, the pair could tell that the mesh is not new, and hold its link down; but that is row 32 broken in place of 26, and a cut-off site without traffic.

Within that week, most of a mesh with empty disks sees exactly what it would if the other routers had yet to start. To wait for every router would let one absent router stop a new mesh, and a shorter time would more often end before the routers are installed.

**Test.** `TwoEmptyDisksThatReachOnlyEachOther.SealNothingUntilTheyReachTheMesh` (10 epochs each without the fix) and `AnEmptyDiskTwoHopsFromOneThatWasKept`. `ANewMesh` and `AnEmptyDiskBesideOneThatWasKept` guard against overdoing it.
In `amnesia` the wrong seals fell from 18 to 0, and row 26 keeps its two cases of the link. The expected failures are `BringNoLinkUpWithoutTheVerdicts` and `EmptyDisksThatAreMostOfAMeshInItsFirstWeek`.
`EmptyDisksThatOutnumberTheNeighborsThatTheyCannotReach` was one, and `AMeshThatHasLostEveryDisk` fails without the date. `AMeshThatWasDownForAMonthAndKeptOneDisk` guards against overdoing that.

**Cost.** A new mesh seals nothing, and gives no verdicts, until most of the routers in its mesh file are joined. One that is installed over a week late, or has lost every disk, waits for the operator, and says so in an alarm.
Certificates are 8 bytes longer, and all change when the mesh has grown by half and by over two routers, or shrunk by a third. The disk has one more entry, `history`.
The pinned `seed-618560353`, whose links are overloaded throughout, now [starves a stream](starving-streams.md) for 4 s, and is expected to fail. Of 30 other seeds of it, 3 did so before these changes and 4 after.

**Second reader.** Read the play and both checks, wrote out the argument above, and ran it: T was 10.2 s, the link came up at 10.5 s, row 32 wanted it by 20.2 s, and the cut ended at 22.2 s.
One break, mended: a neighbour's word that epochs are spent gave an empty disk a history, for good, although that word comes before the records (`Ledger.GainsNoHistoryFromHearingThatEpochsAreSpent` fails without the mend).
By reading: a liar cannot take a history away, and can keep one from a router only by cutting it off from all that have one. It can give one to an empty disk that reaches nobody else, just as it could always withhold its records.

Another read that mend, and found no fault.
A tester ran lines of real processes: two empty disks of five sealed nothing, and three raised the alarm a month on, until `--new-mesh` and a reload. But certificates of an earlier version have no date, and `tally keygen` gave them none, so three of five then sealed and answered that nothing was excluded. Such a mesh is now dated long ago (`KeygenTest.DatesAMeshWhoseCertificatesAreOfAnEarlierVersion` failed before), so one that has never run needs `--new-mesh`.
And the size [goes stale](../fixed/stale-mesh-size.md).

**In random runs.** In seed 91001261 every disk is lost, and the only way from two routers to the other ten is an attacker that keeps resetting its sessions. Their link to it never comes up, so they stay `catching_up` and seal nothing, on 6 seeds of 6. With the disks kept, or without those resets, they seal.

**Mended since.** A router that was stopped [no longer counts empty disks](../../decisions/up-to-date.md#absence) toward half of the mesh. `ARouterThatWasStopped.*` fails with the libraries of a01601c2.

**Three waits were tried for the other wrong seals.** None was kept. Each breaks row 18, by which a router with a neighbour seals on either side of a partition. So this is a trade-off, and not a proof.

| a router gets no history | it mends | it costs |
|---|---|---|
| from one that has been without neighbours | a lone router that has run on | In 2 of 96 random runs, correct routers sealed nothing for as long as one attacker kept resetting its links |
| [from one that is joined to no more than half of the mesh](empty-pair-votes-minority.patch) | `ARouterThatHasRunOnBehindACut` | Every reboot behind a cut needs `tally resume --despite-partition`, and three tests of row 18 fail. Its neighbours there still seal and answer without the same verdict |
| [until it has heard all its neighbours, or more than `f`](empty-pair-votes-neighbours.patch) | the same test, but not the liar's: through it the router is joined to all, and begins a history itself | Ten tests fail. `tally resume` no longer spreads to a router with a dead neighbour |

**The argument, checked.** It stands, as a conflict between promises. For forwarding, the three steps above are sound: the pair has no input that names the verdict, and promise 5 wants its link up.
For the seals, this page called it a trade-off. But any wait must also hold up an empty disk beside a kept one, behind a cut where nothing was missed, and the check of promise 18 demands seals of that router. So each such fix breaks a promise.
That makes this half a decision, and no proof: promise 18 already gives way for empty disks alone and for hosts without NTP.
A wait for a quorum would not end it either, as the verdict may be on the smaller side. And the seal is true: it says what that router and its side obey.
`test_whole_answers.py -k has_run_on` asserts that the seals are equal and the status is 3. `test_behind.py -k gives_no_verdicts` has empty disks alone.

## A known issue again

Its reader called the seals half a decision, and no proof, so this should not have become a limit. The argument about forwarding stands.

[A convict's word no longer counts](../fixed/convict-ends-the-wait.md). That of any other liar still does, so one can also end the wait of a mesh whose hosts have all rebooted: it says what a correct router that has stayed up says.
To need more than `f` vouchers was weighed again, and not built. `tally resume` at one router would then end no wait, nor would one router that has stayed up, and the manual promises both.
An operator's signature would serve for the first, but needs the operator's key after every power cut, and a way to keep it from being replayed after the next.
