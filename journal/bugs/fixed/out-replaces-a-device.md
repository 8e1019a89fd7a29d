# out-replaces-a-device: `--out` put a file in place of a device

**State:** fixed.

**Found by.** A tester.

**How it showed.** `tally avoid --out DEVICE` exited with 0, and left a plain file. As root, `--out /dev/null` would have broken the host.

**Cause.** `write_file` renames a draft over whatever has the name. Only `tally topology` looked first.

**Fix.** `write_file` itself refuses all but a plain file, and `tally` exits with 2. That covers links too, as `/dev/stdout` is one.

**Test.** `test_no_order_is_written_in_place_of_what_is_no_plain_file` in `test_operators_files.py`, on a device node that it makes itself.

**Cost.** One `lstat` for each file. A link to a plain file, which used to be replaced, is refused.

**Tester.** Its script holds. `evidence export` and `key new` replaced no pipe or link. A rotation and `--replace` in a folder with linked files do as in 0.4.0.
