# check-passes-a-locked-ledger: `tallyd --check` passed a ledger that stops the start

**State:** fixed.

**How it showed.** A second reader saw that the check never opened the ledger. With `store.db` open in another program, or with a disk that gave an error for its first block, the check passed and the start failed.

**Cause.** Only the file's permissions were checked.

**Fix.** Unless its router is running, the check asks the kernel for others' locks, and reads the first byte. It takes no lock itself. Damage stops no start, so it is not sought.

**Test.** The two tests of `test_service.py` that begin with `test_the_check_fails_on_a_ledger`.

**Cost.** None.
