# empty-turns-renew-the-lease: a router whose control thread was always late forwarded on, and became `lossy`

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** With `dead_time_ms: 1000`, a control thread ran 0.4 s late after each sleep. Its router lost no packet, but answered no summary, and its segment was `lossy` after 22 s.

**Cause.** A turn of the control plane does nothing if the worker has stood still for 100 ms, but it renewed the lease all the same. The thread then slept, and woke when the worker had used that lease up and stood still again.

**Fix.** Such a turn grants one poll, and no lease. A thread that was itself late waits for that poll without sleeping, and then takes its turn. The tester's two meshes then have no verdict, lose no packet and fail no link.

**Test.** `AWorkerWithoutALease.GetsNoneFromATurnThatCouldDoNothing`. The wait without sleep is the daemon's, and only the tester's script, which takes a minute under ptrace, has shown it.

**Tried by a tester.** On real routers, 12 s of random stalls of 20 to 600 ms gave no verdict. The only loss was what such an ingress sheds, as much as before. A SIGTERM during a stall ended the router cleanly.

**Cost.** After a stall of its own, the control thread spins until the worker's turn ends: about 1 ms, and 100 ms at most.
