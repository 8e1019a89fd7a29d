# passphrase-file-with-a-bom: a byte order mark became part of the passphrase

**State:** fixed.

**Found by.** A tester.

**How it showed.** The new passphrase's file began with such a mark. The key then refused the words that the operator knew.

**Cause.** The file was not read as text.

**Fix.** The mark is taken off, and a new passphrase in UTF-16 is refused. A key that does not open is tried again with the mark, so those that are locked so already open with the plain words.

**Test.** `test_a_byte_order_mark_is_no_part_of_a_passphrase` in `test_operators_key.py`. The two after it cover the rest.

**Cost.** A wrong passphrase takes twice as long to refuse.
