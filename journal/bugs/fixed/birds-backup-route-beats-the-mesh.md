# birds-backup-route-beats-the-mesh: a backup route won if BIRD had installed it

**State:** fixed.

**How it showed.** Found by a tester. BIRD installed a route of metric 9999 by the uplink, for a prefix of the mesh. 10 of 10 packets took it while the mesh was sound, against the manual.

**Cause.** The list of last resorts left out BIRD's routes, which may be a full table.

**Fix.** [That list is gone](ipv6-churn-loses-a-last-resort.md), so they cost no memory, and count. BIRD's routes into the mesh still do not: they must beat `tallyd`'s for a prefix that `routes` names.
A route that forwards with a metric between `tallyd`'s and its discard route's now counts too. It used to serve a stopped edge.

**Test.** `test_a_backup_of_birds_loses_too_but_not_its_route_into_the_mesh` in [test_last_resorts.py](../../../tests/e2e/test_last_resorts.py), which fails with 0.4.0. The tester's case, with BIRD itself: 0 of 10.

**Cost.** A host on which such a route was meant to win must give it a lower metric. The changelog says so.

**Tried by a tester.** The script held: 10 of 10 packets took the mesh.
