# environment-outbids-keys: `TALLY_KEYS` came before `--keys` in the `tally key` commands

**State:** fixed.

**Found by.** A new test of rotations.

**How it showed.** With `TALLY_KEYS=A`, `tally key rotate --keys B` replaced the key of A. So did `key passphrase` and `key keep` change A.

**Cause.** The three commands shared one variable, and the parser sets the options of commands that are not run from the environment too.

**Fix.** Each has its own. No other command shares an option that the environment sets.

**Test.** `test_the_folder_that_is_named_comes_before_that_of_the_environment` in `test_folder_commits.py`. It fails with the programs of a01601c2.

**Cost.** None.
