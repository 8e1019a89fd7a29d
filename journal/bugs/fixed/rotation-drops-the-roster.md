# rotation-drops-the-roster: a true roster raised an alarm after a rotation from a backup

**State:** fixed.

**Found by.** A tester.

**How it showed.** With 100 routers, one that started said that the operator's key did not sign its `mesh.roster`.

**Cause.** A rotation kept only the rosters that the folder knew.

**Fix.** A roster is a cache. One that a retired key has signed, and that is not kept, counts as empty and is no fault.

**Test.** `ARoster.OfARetiredKeyIsNoFaultAndListsNothingUnlessItIsKept`.

**Cost.** Such a router fetches the certificates at its start, until it gets a later roster.
