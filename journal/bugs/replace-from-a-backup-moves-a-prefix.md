# replace-from-a-backup-moves-a-prefix: a key that is replaced from a backup gets the backup's terms

**State:** partly fixed; the rest was tried and failed.
**Known issue:** `tally keygen --replace` from a backup, into which the routers' files have not been copied, certifies that router's old links and prefixes again. If you install those files before you hand over the pardon, against the guide, the router can take the packets of a prefix's present owner.

**Found by.** The author of the fix for [pardon-from-a-backup-moves-a-prefix](pardon-from-a-backup-moves-a-prefix.md). A second reader showed it on real routers.

**How it showed.** A link's cost changed after the backup. `keygen --replace` signed the old cost under a new serial, and `tally pardon --file` did not object. Prefixes are copied in the same way.

**Cause.** `keygen` asks no router. A pardon does not hold the terms, and by the time it is handed over the folder's certificate is the latest.

**Fix.** `tally pardon --file` compares the routers' certificates with the folder's, as `tally pardon NAME` does. For the router whose key is replaced, serials show nothing. But the folder's notes do: a certificate that they lack, and that has other terms, is one that the folder has never seen. `keygen --replace` now prints that command, as the first step.

**Test.** `test_a_key_that_is_replaced_from_a_backup_brings_no_old_terms_back`, and the two after it, in `test_stale_folder.py`.

**Cost.** One more question to each router.

A second reader checked the changed test, which demands the refusal.

**Second fix.** Without the folder there was nothing to compare, and a folder of 0.1.0 has no whole notes. So a pardon now has a hash of the new key's terms. If the routers know the old key by other terms, and no whole notes show that the change is meant, `tally pardon --file` hands nothing over without `--new-terms`.
It costs 34 bytes in a pardon, and that flag where a key and its terms change together. Pardons of earlier releases have no hash, and are not checked so.
`test_a_pardon_from_a_backup_is_refused_also_where_the_folder_is_not_at_hand` was the expected failure. `-k must_say_so` tests the flag.

**What is left.** A new key links without its pardon, and its certificate then replaces the one that would show the difference. `-k installed_before_its_pardon` is expected to fail.

**Tried: a new key with other prefixes waits for its pardon.** With [the patch](replace-from-a-backup-moves-a-prefix.patch), a router keeps the old key's certificate until the pardon comes. Seven real routers ran once in each case:

| after the new files were installed | routers that took the backup's certificate | the pardon |
|---|---|---|
| nothing restarted | none | was refused, as it should be |
| one neighbour restarted | that one only | passed |
| both neighbours restarted | those two only | passed |
| all restarted | all | passed |

Routers keep certificates in memory, so one restart defeats the check, and leaves them with different maps. It was not kept. To store them would not help a router with an empty disk.

A second reader checked that the former expected failure now demands the refusal, and that nothing was handed over.
