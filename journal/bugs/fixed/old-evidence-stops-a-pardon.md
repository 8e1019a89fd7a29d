# old-evidence-stops-a-pardon: a restored folder with the right terms could sign no pardon

**State:** fixed.

**Found by.** A second reader of the fix for [pardon-from-a-backup-moves-a-prefix](pardon-from-a-backup-moves-a-prefix.md).

**How it showed.** After a backup, a cost was changed, a router was convicted, and the cost was put back. `tally pardon` called the restored folder too old. The `keygen` that it advised changed nothing, so only the convict's own files would have helped.

**Cause.** Every later certificate was compared with the folder's, also a replaced one in evidence.

**Fix.** Only each router's latest is compared.

**Test.** `test_a_backup_signs_a_pardon_though_evidence_holds_terms_that_were_taken_back` in `test_stale_folder.py`.

**Cost.** None.
