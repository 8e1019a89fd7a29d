# backup-revives-retired-key: a folder from before a rotation brought the retired key back

**State:** fixed.

**Found by.** A tester.

**How it showed.** The routers' files were copied into such a backup. `keygen` wrote the old `operator.pub` over each, and after a restart a router obeyed the retired key.

**Cause.** The tool stopped reading at the folder's own `operator.pub`, and a router knew of a rotation only from its file.

**Fix.** The tool reads every copy, and refuses to go on if one has retired its key or is later than its own. A rotation refuses if a router has a key that the folder does not know. A router stores the latest `operator.pub`. Given one whose key that has retired, it refuses the reload, and at a start keeps the stored one and raises an alarm.

**Test.** `test_a_backup_from_before_a_rotation_signs_nothing_and_takes_no_router_back` in `test_folder_commits.py`. It fails with the programs of a01601c2. Also `test_a_router_that_has_seen_a_rotation_never_takes_the_retired_key_back` in `test_rotation.py`.

**Cost.** One write to the store at each rotation, of 33 bytes for each line of `operator.pub`.

**Second reader.** Unchanged, the tester's script breaks before its check: its bare `tally key rotate` names no router, and now exits with 2. With four routers' sockets in `TALLY_SOCKET` and no other change, the rotation goes through and the script holds. That is as strict: this rotation only sets the scene, and the backup's `keygen` is refused for its retired key. The fix caused [latest-key-called-retired](latest-key-called-retired.md).
