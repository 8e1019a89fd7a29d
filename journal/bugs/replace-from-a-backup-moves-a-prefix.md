# replace-from-a-backup-moves-a-prefix: a key that is replaced from a backup gets the backup's terms

**State:** not reached.
**Known issue:** `tally keygen --replace` from a backup, into which the routers' files have not been copied, certifies that router's old links and prefixes again, so it can take the packets of a prefix's present owner.

**Found by.** The author of the fix for [pardon-from-a-backup-moves-a-prefix](pardon-from-a-backup-moves-a-prefix.md). A second reader showed it on real routers.

**How it showed.** A link's cost changed after the backup. `keygen --replace` signed the old cost under a new serial, and `tally pardon --file` did not object. Prefixes are copied in the same way.

**Cause.** `keygen` asks no router. A pardon does not hold the terms, and by the time it is handed over the folder's certificate is the latest.

**What is left.** `tally pardon --file` could compare terms where the folder is at hand. It would have to tell old terms from new ones that are not yet handed out, so the folder would have to note the serial that it replaced. That was only weighed.

**Test.** `test_a_key_that_is_replaced_from_a_backup_brings_no_old_terms_back` in `test_stale_folder.py` is expected to fail.
