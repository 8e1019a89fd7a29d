# restart-changes-probation: a restart of a verdict's author ended its probation early, or stretched it

**State:** fixed.

**Now.** A store that is not proven whole begins every probation again, and a probation that grows is signed anew. The price is that a reboot, though not a restart, can stretch a probation by its own length. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** A tester restarted both ends of a link that had failed three times in a row, and its exclusion of 10 minutes ended after 34 s. A mended wire, which is owed 30 s, stayed `lossy` after the same restart.

**Cause.** A probation was only in memory. After a restart or a step of the clock it was guessed from the kind of verdict and its first epoch, so doublings and renewals were lost too.

**Fix.** A declaration says how much of its probation was left at the signing, so that comes back with the record even to an empty disk. Offences begin a probation again without a new record, so the author also
[keeps the present figures](../../../src/core/control/audit/probation_store.h) on its disk. A step of the clock clears the penalties, but not the probations of verdicts in force.

**Second fix.** An author that finds a declaration of its own from before its boot, and no figures for it on the disk, assumes the worst: an offence in the second before the boot. So the probation that the declaration names begins again.
Counted from the boot itself, the next review lifted the verdict 30.06 s after it, which the test of a bad wire forbids.

**Test.** `tests/hostile/probation_test.cc`, with disks that are kept, torn and empty.

**Cost.** A new field in a declaration, and at most one more write a second while a probation keeps changing. A lost disk now stretches a probation by up to its length, as nothing tells its author whether there were renewals. It still loses the count of relapses, and a crash loses the renewals of its last second.
A restart still forgets the penalties, verdicts that wait in the hold-off, and the relapses of what had been readmitted.

**Second reader.** A tester ran both first cases again on real processes, and they hold. But on a wire that went on losing 20%, the author came back with an empty disk and lifted its verdict within a second, as only the first 30 s were in the record. It gave it again 10 s later.
With its disk kept it lifted it after 27 s, when the probation on the disk had run out. `AProbationThatHasBegunAgain.OutlastsTheLossOfItsAuthorsDisk` failed until the second fix.

Another restored the author from a backup that had figures for the verdict: it lifted it 5 s after the boot, and gave it again 10 s later. Such a disk is just that of a router that has been off since then, whose probation has rightly run out, and no other router holds the renewals. To assume the worst there too would let every reboot of over 10 s stretch a probation, which is the other half of this bug. `.OutlastsTheReturnOfAnOldDisk` is expected to fail.

After the second fix, on real processes, the author lifted its verdict 29 s after a restart with an empty disk, and 27 s after one with its disk kept.
