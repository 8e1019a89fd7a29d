# replace-from-a-backup-moves-a-prefix: a key that is replaced from a backup gets the backup's terms

**State:** fixed.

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

A second reader checked that the former expected failure now demands the refusal, and that nothing was handed over.

**Third fix.** A new key links without its pardon, so neither check ran if its files were installed first. A new key's certificate now says which serial its terms were copied from, and the present owner's certificate withdraws the prefix from all terms older than the move: see [whose prefix it is](../../decisions/prefix-owners.md). It costs 7 bytes.
`test_a_key_that_is_replaced_from_a_backup_wins_no_prefix_back` in `test_prefix_owners.py` fails without it. The backup's [other terms](../open/replace-from-a-backup-brings-old-terms.md) still come back that way.
