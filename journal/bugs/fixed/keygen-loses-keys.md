# keygen-loses-keys: `tally keygen` could overwrite a key, or issue a generation twice

**State:** fixed.

**How it showed.** It was suspected from reading, and each of these was then seen:

- With `router.cert` missing, it took the router for a new one, and replaced `router.key`.
- A copy such as `routers/oslo.old` took the real certificate's place. So did a router's folder from a backup, and `--replace` then wrote over the last pardon.
- With another mesh's `operator.key` in the folder, it overwrote `operator.pub` before it noticed.
- `operator.pub`, `tallyd.yaml` and the new folders that hold the keys were not synced.

**Cause.** The certificate that was listed last was all that it knew of a router, and it wrote before it had checked.

**Fix.** A key without its certificate is refused. Of several certificates the latest counts, and `--replace` goes past every pardon in the folder.
`operator.pub` is written after the check. All files are synced, and a durable `write_file` syncs the folders that it makes.

**Test.** In `test_operators_files.py`: the two `test_keygen_keeps`, the two `no_generation_come_twice`, and `test_keygen_syncs_every_file_and_folder_that_it_makes`,
which reads the system calls and cuts no power. All five fail without the fix.

**Cost.** Eight syncs for each router that changes, where there were four.

**Second reader.** With a router's folder from a backup, `--replace` still issued a dead generation if an earlier pardon's file had been moved away, and a plain run
told the operator to copy the dead key to the router. Both now go by the latest pardon in the folder: `test_a_pardon_that_was_moved_away_makes_no_generation_come_twice`
and `test_keygen_hands_out_no_key_that_a_pardon_in_its_folder_has_killed` fail without that.
