# rotation-spoils-old-evidence: a rotation from a backup made the evidence of a pardoned conviction invalid

**State:** fixed.

**Found by.** A tester.

**How it showed.** The `f` + 1 routers that were asked had had empty disks since the pardon. `tally-verify` then refused the exported file, and no router raised an alarm.

**Cause.** Void evidence is not passed on, so a correct router can lack it. The alarm covered only blame in force.

**Fix.** `tally pardon` upholds the pardoned router's own conviction. A rotation that adopts such a pardon changes nothing unless a router asked has that evidence, or `--keep` or `--despite-partition` is given. The alarm now covers all evidence that a router holds.

**Second fix.** Other pardons do not show that there was evidence, and a liar can claim to hold it. So a rotation that adopts any pardon of a key changes nothing until every router has been asked, or `--despite-partition` is given. To pass void evidence on would do too, but a dead key can make any amount of it.
What no router holds any longer, no rotation can know of. `tally key keep FILE` makes such a file valid again.

**Test.** `test_a_rotation_asks_for_the_evidence_of_a_pardoned_conviction_and_routers_miss_it` in `test_stale_folder.py`. `test_a_rotation_spoils_no_evidence_that_its_pardon_does_not_mention` was the expected failure. It now demands the refusal, and then valid evidence. The tester's script stops at the refusal.

**Cost.** Two more refusals. After a pardon that the folder has not signed, a rotation needs every router.

**A second reader.** With the refusal required and then one more router asked, the script holds: the evidence verifies.
