# newest-frr-forgets-the-meshs-routes

**State:** not reached.
**Known issue:** If `tally0` has only its placeholder address, FRR 10.7 forgets the mesh's IPv4 routes when another port goes down. BGP's prefixes then become unreachable, with no alarm.

**How it showed.** A tester built FRR 10.7.1, and took an idle port down. FRR 8.4 and 10.3 held.

**Cause.** That FRR deletes kernel routes by a device that has no IPv4 address, and does not count the placeholder, which is in 127/8.

**To try.** Use a placeholder that FRR counts. Until then, put a certified address on `lo`.

**Test.** None in the suite: Debian 12 has no such FRR.
