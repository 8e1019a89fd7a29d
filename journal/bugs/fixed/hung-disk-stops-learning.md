# hung-disk-stops-learning: while the disk hung, a new edge's prefixes were not routed into the mesh

**State:** fixed.

**How it showed.** Found by a tester. With `learn_routes` and a frozen file system, two edges joined. The first got its routes, and the second did not. On a disk that is wholly frozen this lasts only some seconds, as the router then takes its links down.

**Cause.** It came with [restart-drops-learned-routes](restart-drops-learned-routes.md). The thread that changes the routes also saved them.

**Fix.** Saving has a thread of its own.

**Test.** `test_more_are_learned_while_their_file_hangs_and_saved_afterwards` in [test_learned_routes.py](../../../tests/e2e/test_learned_routes.py). It holds up the renaming of files, and fails without the fix. The programs of a01601c2 learn both.

**Cost.** One idle thread on each edge.
