# new-disk-forgets-ended-convictions: a router with a new disk told of no conviction that had ended

**State:** fixed.

**How it showed.** A tester had a router convicted and pardoned, and gave another a new disk. `tally explain` there told of no conviction, with status 0. Once every disk had been replaced in turn, no router knew of it.
Another tester grew a mesh from 4 routers to 70 after a pardon, and the few that `explain` then asks were all new (`grown-mesh-forgets-a-conviction`).

**Cause.** The ledger neither sends nor takes blame that a pardon has voided, since dead keys could make any amount of it. But the dates had no other source.

**Fix.** `EndedBlame` passes it on beside the ledger, with its evidence and its two dates. A router that holds a pardon asks one neighbour a second, with a digest of what it has, and one that has something else sends all of its own. Nothing obeys or seals it.

| a router takes it only if | or else |
|---|---|
| its evidence verifies | a liar could say that any router was once convicted |
| a key that it blames is dead | it could keep standing blame out of the ledger |
| no other key in its evidence is dead, or more than `f` neighbours send it | dead witnesses could make up a past for any router whose key was replaced |
| it holds nothing that says the same, and, for an accusation, under 1,024 in all | one dead key could fill the disk |

**Weighed.** To store such blame in the ledger: a forged finding would then count as a lapsed conviction, and steer traffic. A numbered feature: none is needed, as 0.4.0 passes over a request for a key that it lacks, and is sent nothing unasked.

**What it does not do.** The dates are the first sender's word. A conviction that only lapsed is not passed on. Nor does one with a dead witness reach a router with `f` neighbours or fewer, which gets the same bytes from liars: see [dead-keys-convict](../open/dead-keys-convict.md). Nor is evidence of over 512 kB, or with a certificate that a rotation has left out.

At first a dead witness always kept it out, so that replacing every router's key would have ended all history.

**Test.** `APardonedConviction.KeepsItsDatesAndEvidenceThoughEveryRouterGetsANewDiskInTurn` fails without the fix. `AConvictionThatEnds.IsNotTold*` have the liars. The testers' script holds, also with every disk replaced.

**Cost.** Nothing in a mesh without a pardon. Otherwise 25 bytes in each session and after each pardon. A new router gets 20 records a second, so its history of 640 pardons is whole some 30 s after its start, and `explain` there does not say that it is still coming.

**A tester** found four ways for [a liar to rewrite that history](liar-rewrites-ended-blame.md), now closed. In a real mesh that grew to 70, `explain` told of the conviction again after 4 to 36 s. That wait, and the rest, is [ended-blame-has-gaps](../open/ended-blame-has-gaps.md).
By reading, a liar's requests draw at most 20 records a second, and only onto its own link.

**A second reader** checked the new digest of the wire. Only `Control` changed, by two new fields. Release 0.4.0 passes over `began` and the request, and never draws an `ended`. Twelve real routers, six of them at 0.4.0, took a pardon and two new disks, refused nothing as malformed or unexpected, and sealed alike.
