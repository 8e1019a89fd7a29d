# linked-key-stays-bare: a key behind a symbolic link was left bare, or copied to the laptop

**State:** fixed.

**Found by.** A tester.

**How it showed.** `operator.key` was a link to a stick. `tally key passphrase` left the key there bare, and `tally key rotate` wrote both keys to the laptop.

**Cause.** A commit renames over the link.

**Fix.** A secret is never planned in place of a link: the command changes nothing, and says to move the whole folder. To follow the link would not do, as the record of a change holds the key too, and lies in the folder.

**Test.** `test_no_key_is_written_in_place_of_a_link` in `test_operators_key.py`.

**Cost.** Those commands exit with 2 for such a folder. Signing through the link still works.
