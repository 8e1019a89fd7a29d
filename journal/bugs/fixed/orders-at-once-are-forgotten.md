# orders-at-once-are-forgotten: the folder forgot orders that were signed at the same time

**State:** fixed.

**Found by.** A tester.

**How it showed.** Eight `tally avoid` ran together, and a later rotation ended some of them. And `tally key passphrase`, waiting at its prompt during a rotation, wrote the old key over the new one.

**Cause.** Each command rewrote `signed`, or `operator.key`, from what it had read earlier.

**Fix.** [One lock and one commit](../../decisions/operators-folder.md). The lock is held through the prompt, but not while routers are asked.

**Test.** `test_two_at_once_do_what_one_after_the_other_does` and `test_a_prompt_that_waits_through_a_rotation_does_not_bring_the_old_key_back` in `test_folder_commits.py`. Both fail with the programs of a01601c2.

**Cost.** Three more syncs for each command.

**Second reader.** Unchanged, the tester's script breaks before its check: its bare `tally key rotate` names no router, and now exits with 2. With four routers' sockets in `TALLY_SOCKET` and no other change, the rotation goes through and the script holds. That is as strict: nothing is adopted, so an order that the folder had forgotten would make the rotation refuse, and the script fail.
