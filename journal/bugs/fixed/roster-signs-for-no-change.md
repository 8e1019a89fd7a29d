# roster-signs-for-no-change: a `keygen` that changed nothing asked for the passphrase

**State:** fixed.

**Found by.** A tester.

**How it showed.** In a mesh of 100 routers, after `--replace`, `keygen` said "unchanged", needed the passphrase, and rewrote 101 files.

**Cause.** It signed `mesh.roster` again, as one certificate in it was old.

**Fix.** That file only saves routers some fetching. It is renewed by a run that signs a certificate, or if it is missing or invalid.

**Test.** `ARoster.IsNotSignedAgainByARunThatChangesNothing`.

**Cost.** Until then routers fetch that one certificate from their neighbours.

**Tester.** Its script holds, and its test fails without the fix.
