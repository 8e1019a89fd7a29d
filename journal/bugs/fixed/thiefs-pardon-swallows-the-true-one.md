# thiefs-pardon-swallows-the-true-one: a confirmed pardon was gone after the restarts that follow a theft

**State:** fixed.

**Found by.** A tester.

**How it showed.** A thief revoked x's key. The operator rotated with `--disown`, and gave x a new key before the restarts. `tally pardon` exited with 0, and after the restarts no router had the pardon.

**Cause.** Two pardons of the same keys are one record, unless they name convictions. So the true one passed for a repeat, and the confirmation asked only whether the key was dead. A restart then erased the forgery.

**Fix.** Once anything has been disowned, each pardon names a conviction: if no other, it lifts that of the key which it kills, and so changes nothing else. Its record then goes by its hash. Such a pardon is confirmed by that record, and not by the dead key. This works at routers of 0.4.0 too.

**Not taken.** To put the hash into the key of every pardon's record. Routers of 0.4.0 would then list the same records under other keys, and stores would have to be rewritten.

**Test.** `test_the_true_pardon_outlasts_a_thiefs_pardon_of_the_same_key` in `test_after_a_theft.py`.

**Cost.** Some six bytes in each later pardon. One that is signed before the rotation is still taken for a repeat, but `tally pardon` then says so, and exits with 3.

**Tester.** Its script holds, and its test passes with three routers of seven at 0.4.0. A NOC [still stopped reading at the disowned pardon](noc-misses-a-pardon.md).
