# lone-router-answers: a router without links said that no verdict was in force

**State:** fixed.

**How it showed.** Found by a tester. A router was listed before its links were, and started with an empty disk. It was `running`, sealed, and answered that no verdict was in force, while the mesh held a conviction.

**Cause.** A router without links took itself for the whole mesh.

**Fix.** Only if its certificate says that the mesh has one router, or does not say. Otherwise it stays `catching_up`.

**Test.** `test_behind.py -k without_links` fails without the fix.

**Cost.** None known.
