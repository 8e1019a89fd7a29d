# old-counts-hide-a-gap: counts that are missing after the last file of 0.2.0 are not told as a gap

**State:** fixed.

**How it showed.** A tester gave an ingress only its files from before the upgrade, as a restore would. It said that nothing had been counted since, with no warning.

**Cause.** Files of 0.2.0 do not record idle time, so each was taken to reach to the next record, of whichever format.

**Fix.** Such a file reaches only to the next sound file of 0.2.0.

**Test.** `test_the_time_since_the_last_counts_of_release_020_is_a_gap` in tests/e2e/test_customer_counts.py. It fails with the programs from before the fix.

**Cost.** Idle time just before the upgrade shows as a gap.
