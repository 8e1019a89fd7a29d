# key-file-with-a-bom: a key file with a byte order mark was refused with a false cause

**State:** fixed.

**Found by.** A tester.

**How it showed.** "A key is 64 hex digits", of a file that showed just 64.

**Cause.** Key files were not read as text.

**Fix.** Keys, a locked key and the folder's notes go through `read_text_file`, which takes a byte order mark and any line ends, and names UTF-16. `tally-verify` does the same.

**Test.** `ReadsKeysAsEditorsSaveThemOrNamesTheCause` in `key_folder_test.cc`. It fails with the fix switched off.

**Cost.** None.
