# backup-reuses-id: after a restore, a new router got a removed one's id and conviction

**State:** partly fixed; the rest was not reached.
**Known issue:** If the operator's folder comes back from a backup that lacks a convicted router whose key was never retired, a new router of the same name is shown as convicted.

**How it showed.** Found by a tester. The operator's folder was backed up; z was added, convicted and removed; the folder was restored as the guide says. The next new router got z's id, and with it z's name and conviction, or a key that was dead from birth.

**Cause.** `tally keygen` took the highest id in the folder plus one. Nothing that the operator copies back told of z.

**Fix.** A certificate says how many ids had been given out (`next_id`). It is renewed only when the certificate changes anyway. The certificates of a router's neighbours change when it comes and when it goes, and the guide has those copied back.

**Test.** `KeygenTest.GivesNoIdAgainThatWasGivenAndLeftSinceABackup`. In both forms of the tester's case the new router now joins, and is reached.

**Cost.** Three or four bytes in a certificate. A router that came and went under an earlier release leaves no such trace. If the new router takes the removed one's *name*, it gets a new id, but the old verdict is still shown under that name.

**Second reader.** A tester ran the first case again, and the new router was clean. So was a namesake, if the old key had been retired. If it had not, the healthy namesake got its links and routes, but all five routers asked showed it as convicted: `test_a_new_router_is_not_shown_with_the_verdict_of_a_namesake_that_a_backup_lacks` is expected to fail.
