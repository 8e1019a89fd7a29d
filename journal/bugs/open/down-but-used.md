# down-but-used: a dropper said that its link was down, and was never excluded

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A router that says its link is down, and lets no packet or report through, is taken for a failed link even if an accomplice hides that news from the ingress, whose traffic is then lost with no verdict unless it has another way.

**How it showed.** One router dropped 50% for 600 s with no verdict anywhere. It signed two advertisements with one sequence number: its judges got
"my link onward is down", and the ingress "it is up". One advertisement did as well, if a second router kept it from the ingress.

**Cause.** An account credited all that was sent for as long as a link was down. And flooding ignored a second body under a version that it held, so the two maps never met.

**Fix.** Of two bodies under one version the greater wins, and is flooded. And a segment is `unstable` if packets, or reports on them, keep *arriving* by it for 10 s while one of its links is said to be down.
No correct router sends either over a link that is down.

The first mend looked at what went *in*, and was wrong: a faulty ingress can send toward a link that really is down. So in random runs 8100852 and 8101213 a router that
filled long routes with junk got three sound segments called `unstable`, behind a cut and a full disk. Arriving packets alone were not enough either, since the dropper withholds the far end's verdict. Reports reach the near end.

**Test.** `ADropperThatTellsItsJudgesThatItsLinkIsDown` and `ADropperWhoseAccompliceHidesThatItsLinkIsDown.IsExcluded` fail without any mend. Now the first ingress learns that the link is down, and the second dropper is excluded after 8 s.
`TwoAdvertisementsUnderOneVersion` and `AnAccount.HoldsNothingAgainstALinkThatIsDown...` fail with only the first mend. Both random runs hold, and are pinned.
The two older tests now end 80 s after the harm begins, with the same limit of 60 s.

**What is left.** `IsExcludedThoughNothingArrives` is expected to fail. The first mend caught that case, at the price above: the judge sees just what it sees when a faulty ingress sends toward a dead link.
Read, not shown: few arrivals take longer, since only half seconds that have one count toward the 10 s.

**Tried.** Every router refused packets whose route held a link that had been down for 10 s in its map. The dropper still got no verdict. And routers hear of a failure at different moments,
so a faulty ingress and a far router that failed its link five times got three sound segments called `lossy`, against none without the rule. It was taken out.
No verdict on the dropper can be right: if it really closes the link, correct routers see just what a cut wire would show them. The fault is the accomplice's, which hides the news.
To show that, a segment's ends would have to compare their maps in their summaries, which is a change of protocol.
The [backstop](every-allowance.md) leaves it out for the same reason: to count what is sent toward a dead link would let one faulty ingress exclude the sound segment around it.

**Cost.** `k` + 1 searches of a hash table for each report that a router passes on. No change of format.

**Second reader.** Rivals did outlast a healed partition, as an inventory holds only versions. Now a new session also gets each advertisement that denies a link which its other end has, and a lesser rival is answered with the greater
(`LeaveThemWithTheSameMapOnceAPartitionHasHealed`, which failed before). That costs some advertisements for each session, and leaves rivals that differ only in being drained.
By reading, endless rivals share the origin's budget for relaying, and no looped route lets a report pass for an arrival by a sound segment. The two shortened tests still end after their limit, and their controls fail if the account charges nothing.

Another read that mend. Answers cannot go back and forth, as only the lesser rival gets one. Read, not shown: rivals also outlast the partition if the link on which they differ is down at its other end just then, and comes up later.

**Weighed again,** with the rule that a segment's loss is not forgotten: see [patient attackers](../../decisions/patient-attackers.md#what-the-rule-does-not-reach).
