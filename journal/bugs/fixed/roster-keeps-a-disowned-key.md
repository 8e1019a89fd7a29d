# roster-keeps-a-disowned-key: routers took a thief's certificate from the roster after it was disowned

**State:** fixed.

**How it showed.** Found by a tester, with 100 routers in the mesh file. The operator copied the routers' certificates into a backup, a thief's among them, and ran `tally keygen` before `tally key rotate --disown`. After all restarts two routers still had the thief's certificate. Its serial was higher, so the true router was on no map.

**Cause.** That `keygen` signed a roster with the copied certificate in it. The rotation kept the roster as the folder's own, and a router believed every entry of a roster that counted.

**Fix.** An entry counts only if the certificate would by itself: it is kept, or the current key has signed the roster and it is not disowned. That is asked at each use, so it holds from the reload on. See [dead certificates](../../decisions/dead-certificates.md).

**Test.** `ARoster.ThatIsKeptListsOnlyTheCertificatesThatAreKeptToo`.

**Cost.** After a rotation, one SHA-256 for each certificate that is taken from the roster.

**Second reader.** The tester's script holds, and the edited tests of the roster are as strict as before.
