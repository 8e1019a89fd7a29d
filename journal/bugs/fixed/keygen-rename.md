# keygen-rename: `tally keygen` wrote over the key of a router whose folder was renamed

**State:** fixed.

**How it showed.** Found by a tester. A router was renamed in the mesh file, and its folder with it. `tally keygen` called it new, and wrote over the old key and certificate. That key was still alive, and could no longer be killed.

**Cause.** It read by the name in each certificate, and wrote by the folder's name.

**Fix.** It refuses to write where another router's certificate lies.

**Test.** `KeygenTest.WritesNothingOverTheKeyOfARouterWhoseFolderWasRenamed`.

**Cost.** None.

**Second reader.** A tester reran the first case. `tally keygen` refused, the old key was kept, and `--replace` could still kill it.
