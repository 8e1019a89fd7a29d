# mended-edge-stays-dark: an edge that had its true certificate back got no traffic until a neighbour restarted

**State:** fixed.

**Found by.** A tester.

**How it showed.** An edge ran with a thief's certificate. After `--disown` and all reloads it got its own files, and restarted. Its sessions were up, the map had its links down, and every packet for it was lost.

**Cause.** The disowned certificate stayed in the other routers' maps, and the true one has a lower serial.

**Fix.** At a reload the map forgets the version of each router whose certificate is disowned. So any true certificate replaces it.

**Not taken.** To take such a router out of the map at once. Its customers would go dark at the reload, before the operator has mended it.

**Test.** `test_routers_that_have_their_true_certificates_back_are_on_the_map_before_the_others_restart` in `test_after_a_theft.py`.

**Cost.** From its reload on, a router takes no more advertisements under the disowned certificate. Before, that began at its restart.

**Tester.** Its script holds. Nothing else was tried.
