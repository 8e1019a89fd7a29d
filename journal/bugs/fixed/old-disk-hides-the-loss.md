# old-disk-hides-the-loss: after a restore, a customer's loss in the missing time is told as none

**State:** fixed.

**How it showed.** A tester restored an ingress from an older copy. It gave 0 of 2,000 lost packets, with no warning.

**Cause.** Idle time had no records, so a hole looked like idleness.

**Fix.** [A gap is what no record covers](../../decisions/counts-that-last.md). The first version of that forgave 10 s after a clean stop, in which a whole run could have been lost. Now every hole is a gap.

**Test.** `test_an_ingress_with_an_older_copy_of_its_disk_tells_of_the_gap`. It fails with the earlier programs.

**Cost.** A clean restart shows as a gap of its own length, in which nothing was counted.

**Second reader.** With a copy from before the upgrade it still happened: see [old-counts-hide-a-gap](old-counts-hide-a-gap.md).
