# clock-step-hides-loss: counts that were dated by a wrong clock hide a customer's loss

**State:** fixed.

**How it showed.** A tester found it on real routers. An ingress booted an hour ahead, and NTP set it 5 s later. A later loss of 1,060 packets was told as 0.

**Cause.** Counts were dated by the host's clock, reading stopped at the first record beyond the time asked for, and files were skipped by their date on the disk.

**Fix.** Counts are dated by mesh time, backwards from the moment of writing. Every record is weighed by its own dates. A time that is covered twice, or not at all, is a gap. The question carries the asker's clock, so that a difference between the two cancels.

**Test.** `CustomerFiles.AreNeitherDeletedNorHiddenByAWrongClock` and `CustomerFiles.DoubtATimeThatWasCountedTwice`. They use the new answer's gaps, so they were not run against the old code; the tester's script was, on real routers.

**Cost.** The first question after a start reads all files.
