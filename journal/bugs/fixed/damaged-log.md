# damaged-log: one wrong bit in the store's log lost a conviction, with no alarm

**State:** fixed.

**Now.** The store counts its commits, and a file beside it holds the count of the last that was confirmed. A store that is behind it is damaged, so the parser of SQLite's log is gone. That file is synced within 4 s, so after a loss of power a log that has also lost just those seconds raises no alarm. But then there is no mark either, and the router catches up before it seals or answers. Blame is confirmed after one fsync: until the next pulse empties the log, within 4 s, that file also holds a spare copy of it ([why](../../decisions/detection.md); `KeepsBlameThatIsStillInItsLogWhateverBecomesOfThat`). That copy is [synced with the log](blame-in-the-log.md). What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** A tester suspected it. On twelve real routers, one was killed after a conviction, and one bit of its `store.db-wal` was flipped. It came back behind a cut, beside one with an empty disk.
Both were `running` with no alarm. It said "Nothing is excluded.", and sealed six epochs unlike the mesh.

**Cause.** SQLite takes the first bad frame of a log for a write that a crash cut short, and silently drops all from there on. What was left was sound and recent, so it counted as a [history](torn-disk-votes.md).

**Fix.** A start checks the log's checksums itself. A commit begins only when the one before is on the disk. So a bad header, or a bad frame with a commit's end and a further frame behind it, is damage:
the router raises the alarm, sets the files aside, and has no history. The commits behind the damage are not salvaged; neighbours supply them.

**Second fix.** A commit that holds an accusation, a finding or a pardon is confirmed only once it is in `store.db` itself, and the log is empty. At first that made `test_a_verdict_that_was_not_yet_synced…` fail in most runs: it disables SQLite's syncs, and the log was emptied on their word. The router now syncs the file itself in between.

**What is left.** A log that has lost its end is, byte for byte, what a loss of power before or in that commit leaves, and that must be no damage. So is one that has lost the frame header which ends the last commit but one. No reading of these files can tell. A count of commits in a further file could, for a second fsync in each commit; that was not tried.

**Tried.** A checkpoint after every commit, so that nothing confirmed is only in the log. The entries then outlive the loss of the log, at several fsyncs a commit in place of one. But the log no longer grows, so three fault tests in `test_lost_writes.py` never meet their full disk, and fail.
So only blame and pardons get that. Declarations come by the hundred in a storm, and whether they would still cross 640 routers within Δ at that cost was not measured.

**Test.** `DatabaseTest.NoticesDamageToItsLogBeforeTheLastCommit` fails without the fix. `TakesNeitherAnUnfinishedCommitNorOldFramesForDamage` guards the other side. `test_a_verdict_survives_if_the_log_of_the_store_is_cut_short_after_a_crash`, on real routers, fails without the second fix, and `KeepsBlameAndPardonsWhateverBecomesOfItsLog` has each kind. `NoticesThatTheEndOfItsLogIsLost` and `NoticesDamageAcrossTheBorderOfItsLastTwoCommits` are expected to fail.
In the first case the router now raises the alarm, both stay `catching_up`, and it seals nothing.

**Cost.** Blame and pardons wait for about three more fsyncs at each router that they pass. A start reads the log once more.

**Second reader.** A tester ended the store's code at a random write 20,000 times, half of them with a random part of the unsynced log lost, and restarted a real router about 190 times. Nothing confirmed was lost.
A sound log was taken for damage 34 times, always after a crash in the first commit of a start, among about 5,700 such; once that took no loss of power. So the frame behind a lost commit now counts only if its checksum follows from that commit's: `TakesNoRemainsOfSeveralUnfinishedCommitsForDamage`. The tester's harness then found no false damage, and no loss, in 18,800 crashes.
With slow syncs on real routers, the second fix made an accusation cross the mesh three times more slowly: 1.0 s in place of 0.4 s over 10 hops at 30 ms. Over 26 hops at 120 ms, which was just beyond Δ before, routers now [seal 3 or 4 epochs differently](slower-than-delta.md), where they sealed all alike; over 20 hops at 100 ms they still agree.
Another tester read the checksum rule and the router's own sync. In 44 rounds of crashes at a random write, some with lost power or a failed fsync, a real router kept its conviction and raised no false alarm.
But the rule has a price: one zeroed block of 4 kB across the border of the last two commits raised the alarm before it, in 4 cases of 4 on a real router, and now raises none. Two torn commits can leave much the same bytes. Flipped bits in the last commit but one are still noticed.
