# restore-adopts-a-forgery: a forged certificate that was copied into a backup was kept, unlisted

**State:** fixed.

**Found by.** A tester.

**How it showed.** The operator restored a backup, copied in the routers' files as the guide says, and rotated with `--disown`. A thief's certificate among them went on taking another router's packets.

**Cause.** A rotation, `keygen` and `--replace` took any certificate in the folder for the folder's own.

**Fix.** Only what is in `signed` is its own. Other files are listed with all that the routers hold. `keygen` notes them in `copied`, which only `--offline` keeps. A rotation that would disown a file of the folder changes nothing, and asks for the backup's: the folder could not be opened afterwards.

**Test.** `test_a_forgery_that_was_copied_into_the_folder_is_not_taken_for_the_folders_own` in `test_disowning.py`. The tester's script now stops at that refusal.

**Cost.** True certificates that were copied in need `--adopt` too. A folder of 0.1.0 that has never been rotated has no whole notes, and still cannot tell.

**A second reader.** With the refusal required and the backup's file put back, the script holds: the forgery is refused, and the victim keeps its packets.
