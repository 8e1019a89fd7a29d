# lost-folder-renumbers-the-mesh: a folder that was made anew gave routers new ids, and so readmitted a convict

**State:** fixed.

**Found by.** A tester.

**How it showed.** The folder was lost, and made anew with one certificate, as the guide allows for a rotation. The next `tally keygen` gave all other routers new ids and keys, with status 0. The convict then carried transit traffic.

**Cause.** `keygen` took any router without a certificate in the folder for a new one.

**Fix.** It refuses if another listed router's certificate links to that name, and asks for the certificates. `tally pardon` says so too, where it had called the folder old.

**Test.** `test_incomplete_folder.py -k no_new_ids`. A test in `test_operators_files.py` that deleted a linked router's folder now demands the refusal, and takes the way that it names.

**Cost.** To make a new router under a name in use, run `keygen` once without it first.

A second reader checked the changed test, and followed the guide from a lost folder to a new router and two more rotations.
