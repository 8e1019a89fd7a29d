# bare-folder-rotates-unasked: a folder without certificates rotated without asking any router

**State:** fixed.

**Found by.** A tester.

**How it showed.** In a folder that held only `operator.pub`, `tally key rotate` succeeded and kept nothing. A router refused that file at its reload, and then did not start.

**Cause.** The number of routers to ask was capped by the number of members in the folder. That was 0, and also too low in a folder with only some certificates.

**Fix.** If a certificate has a link to a router that the folder lacks, the size and `f` in that certificate count. A folder with no certificate is refused, unless it is `--offline` and has whole notes. The routers cannot be asked for `f`, as the one that is asked may lie.

**Test.** `test_a_folder_that_has_lost_certificates_asks_as_many_routers_before_a_rotation` in `test_stale_folder.py`.

**Cost.** After the loss of the folder, one `router.cert` must be copied in first.
