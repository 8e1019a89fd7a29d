# replace-from-a-backup-brings-old-terms: a key from a backup that is installed before its pardon has the backup's terms

**State:** partly fixed; the rest was tried and failed.
**Known issue:** `tally keygen --replace` from a backup, into which the routers' files have not been copied, certifies that router's old links and prefixes again. If you install those files before you hand over the pardon, against the guide, they are in use until you mend them. If no running router knew the earlier certificate, nothing warns. The router loses what it has gained since, but takes no prefix from another.

**Cause.** A new key links without its pardon, and its certificate then replaces the one that would show the difference. This is what is left of [replace-from-a-backup-moves-a-prefix](../fixed/replace-from-a-backup-moves-a-prefix.md). `tally keygen` with the latest mesh file mends it.

**What is fixed.** A new key's certificate says which serial its terms were copied from, and the map keeps each router's former certificate. So a router that sees the terms go back raises an alarm. It also shows the former certificate to `tally pardon --file`, which compares by the serial of the terms, and refuses.
That costs nothing but a look at the map when a certificate has come.

**Test.** `-k installed_before_its_pardon` in `test_stale_folder.py` was the expected failure, and now passes. `-k while_the_mesh_is_down` is expected to fail.

**Weighed: `--replace` asks a router, or needs `--offline`.** Every script that follows the guide would break, and would be mended by adding `--offline`.

**Tried: a new key with other prefixes waits for its pardon.** With [the patch](replace-from-a-backup-moves-a-prefix.patch), a router keeps the old key's certificate until the pardon comes. Seven real routers ran once in each case:

| after the new files were installed | routers that took the backup's certificate | the pardon |
|---|---|---|
| nothing restarted | none | was refused, as it should be |
| one neighbour restarted | that one only | passed |
| both neighbours restarted | those two only | passed |
| all restarted | all | passed |

Routers keep certificates in memory, so one restart defeats the check, and leaves them with different maps. It was not kept. To store them would not help a router with an empty disk.
