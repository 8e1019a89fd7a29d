# wrong-key-erases: one start with another mesh's files erased all evidence

**State:** fixed.

**How it showed.** A router was started with the files that `tally keygen` had made in another folder. With the right files back, its
conviction was gone.

**Cause.** At a start the ledger erased each record that did not verify under the operator's key in use.

**Fix.** A record that parses stays on the disk, unused. Evidence and pardons are also copied under `unproven/` and their digest, because
another mesh numbers its routers alike and writes to the same keys. A start uses whichever verifies.

**Test.** `tests/e2e/test_lost_writes.py -k another_mesh`. Without the fix the verdict is lost. The case that first showed the bug passes.
The test now waits for a commit under the wrong key, where it slept.

**Cost.** Such records stay for good, and each start raises an alarm that counts them. An older tallyd takes the copies for damage, and
erases them.

**Second reader.** Broke the first mend: a pardon of the other mesh overwrote ours, and the conviction came back (the case `pardon`). It
also still erased the verdicts without blame. Both are mended. By reading: commits and rebuilds write every entry, used or not, and the
spent epochs only grow.

**Second reader, of this fix.** Read `Ledger::load` for another way. The copy is queued before anything could write over the original, and
an original that verifies wins over its copies. Verdicts without blame get no copy, so another mesh's can still replace them. Found no way
to lose evidence or a pardon.
