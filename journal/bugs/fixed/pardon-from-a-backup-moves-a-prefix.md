# pardon-from-a-backup-moves-a-prefix: a pardon from a restored folder certified an old prefix again

**State:** fixed.

**Found by.** A tester.

**How it showed.** A prefix was taken from a router after the backup. `tally pardon` from the restored folder gave it back, and its present owner lost 843 of 843 packets.

**Cause.** The command compared only the key's generation with the routers', and signed the folder's links and prefixes under a new serial.

**Fix.** It asks the routers for their certificates, and signs nothing if one is later than the folder's and has other terms. Any member's counts, as a convict may never have loaded its own.

**Test.** `test_a_backup_signs_no_pardon_until_it_has_the_terms_that_are_in_use` in `test_stale_folder.py`. The tester's script expects the command to succeed, and now stops at the refusal.

**Cost.** One more question to each router. `tally keygen --replace` [asks no router](replace-from-a-backup-moves-a-prefix.md), and a change that no router asked has seen cannot show: both rest on the guide's steps for a backup.

**A second reader.** With the refusal required and the `keygen` that it advises added, the script holds: the owner keeps its packets.
