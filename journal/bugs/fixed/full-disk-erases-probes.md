# full-disk-erases-probes: a full disk pushed out the stored rounds of probes

**State:** fixed.

**How it showed.** A tester filled the disk of a router with a probed link. Each round then left an empty file. No release had this.

**Cause.** After a failed write another file begins, and each counted as 16 KiB or more against the 64 MiB. So 4,032 failed rounds would have erased every stored case of that link: 11 hours at the usual rate.

**Fix.** An empty file counts for nothing, and goes when the next begins.

**Test.** `test_a_full_disk_pushes_out_no_rounds`, which fails without the fix.

**Cost.** None. A disk that takes writes but fails every sync leaves files that are not empty, and those still count.
