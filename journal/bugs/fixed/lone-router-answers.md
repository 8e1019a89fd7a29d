# lone-router-answers: a router without links said that no verdict was in force

**State:** fixed.

**Now.** A reload weighs the certificate again. A router that was the whole mesh, or that is left without links in a larger one, is `catching_up` until it has met a neighbour. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** Found by a tester. A router was listed before its links were, and started with an empty disk. It was `running`, sealed, and answered that no verdict was in force, while the mesh held a conviction.

**Cause.** A router without links took itself for the whole mesh.

**Fix.** Only if its certificate says that the mesh has one router, or does not say. Otherwise it stays `catching_up`.

**Test.** `test_behind.py -k without_links` fails without the fix. So does `-k listed_alone` without the second, below. `-k ran_alone` is expected to fail.

**Cost.** None known.

**Second reader.** A tester ran a real router without links. It stayed `catching_up` with an empty disk, with a sound one, and after a pause, and it had the conviction once a reload had linked it. A mesh that had shrunk to one router sealed and answered.
One that loses its last link by a reload goes on sealing and answering without new verdicts, as does any running router that is cut off.
But `tally keygen` takes a certified size of one for [near enough](stale-mesh-size.md) to three. So a router that was listed alone, and stayed without links when a pair was added, said "No verdict is in force." while the pair held a conviction, in 2 runs of 2; with three added it waited.
So a size of one is now never near enough.
Another tester repeated that case on real routers. After a restart, also with a replaced key, the router waited, and it had the conviction once it was linked. But `tally keygen` asks only for a reload, and after that it still said "No verdict is in force.", in 2 runs of 2, like any running router that is cut off: `Readiness::weigh_history` weighs the size only until the router is level.
