# rotation-drops-certificates-in-use: a rotation from a backup dropped certificates that routers ran with

**State:** fixed.

**Found by.** A tester.

**How it showed.** A link's cost had changed since the backup. Its ends refused the reload, and an edge reached nobody after its next restart.

**Cause.** The list of what the old key had signed came only from the folder.

**Fix.** `tally key rotate` [asks `f` + 1 routers](../../decisions/operators-folder.md#a-rotation) for all that they hold of the operator's. If the folder has not signed some of it, the command lists that and changes nothing, until the operator adopts or disowns it. A router's alarm now also names the certificates in its map that a new list lacks, and `tally key keep` can take them from that router.

**Test.** `test_a_rotation_from_a_backup_keeps_the_certificates_and_orders_in_use` in `test_rotation.py`. The programs of a01601c2 fail it already for want of the options; the tester's script shows the harm itself.

**Cost.** A rotation needs routers in reach, or `--offline`, which is the operator's word that the folder is the latest.

**Second reader.** The tester's script holds only by a refusal: unchanged for want of routers, and with their sockets in `TALLY_SOCKET` for want of `--adopt`. That alone says nothing of the list. With the refusal answered by `--adopt`, the rotation goes through, and no reload is refused and traffic flows. During a partition a rotation [still dropped what the far side held](rotation-in-a-partition.md).
