# diff-misses-a-removed-edge

**State:** not reached.
**Known issue:** A router that misses the reload after an edge's removal still sends that prefix into the mesh. If it had only learned the route, `tally diff` calls it equal, with status 0.

**How it showed.** A tester added an edge, removed and retired it, and left out the reload of one router that `tally keygen` had named.

**Cause.** `describe_files` gives only the configuration, which never had the learned route.

**To try.** Fix [quick-removal-keeps-the-route](quick-removal-keeps-the-route.md), or have the router tell its learned routes.

**Test.** [Its script](../../../tests/finds/operator/diff-misses-a-removed-edge) is expected to fail.
