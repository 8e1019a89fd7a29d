# lost-key-comes-back-bare: a lost key that had a passphrase was replaced by one without

**State:** fixed.

**Found by.** A tester.

**How it showed.** With `operator.key` gone, `tally key rotate` wrote the new key bare, and did not say so.

**Cause.** It took a missing file for one without a passphrase.

**Fix.** The folder cannot tell, so it asks for a passphrase unless it is given `--no-passphrase`.

**Test.** `test_a_key_that_is_lost_is_replaced_by_a_locked_one` in `test_folder_commits.py`. It fails with the programs of a01601c2.

**Cost.** A script that replaces a lost key by a bare one needs that option.

**Second reader.** The test is stricter than the script that it replaces, which a mere mention of a passphrase satisfied.
