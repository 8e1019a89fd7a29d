# rotation-spoils-old-evidence: a rotation from a backup made the evidence of a pardoned conviction invalid

**State:** partly fixed; the rest was not reached.
**Known issue:** If a rotation from a backup asks only routers that have lost their disks since a pardon, and that pardon upholds no conviction of its own router, the evidence that it ended can be invalid until the operator follows the other routers' alarm and runs `tally key keep`.

**Found by.** A tester.

**How it showed.** The `f` + 1 routers that were asked had had empty disks since the pardon. `tally-verify` then refused the exported file, and no router raised an alarm.

**Cause.** Void evidence is not passed on, so a correct router can lack it. The alarm covered only blame in force.

**Fix.** `tally pardon` upholds the pardoned router's own conviction. A rotation that adopts such a pardon changes nothing unless a router asked has that evidence, or `--keep` or `--despite-partition` is given. The alarm now covers all evidence that a router holds.

**What is left.** Other pardons do not show that there was evidence. A liar can also claim to hold it. To pass void evidence on would close both, but a dead key can make any amount of it. That was only weighed.

**Test.** `test_a_rotation_asks_for_the_evidence_of_a_pardoned_conviction_and_routers_miss_it` in `test_stale_folder.py`. `test_a_rotation_spoils_no_evidence_that_its_pardon_does_not_mention` is expected to fail. The tester's script now stops at the refusal.

**Cost.** One more refusal.

**A second reader.** With the refusal required and then one more router asked, the script holds: the evidence verifies.
