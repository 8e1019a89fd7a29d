# slow-sync-loses-counts: on a disk with slow syncs, an ingress loses counts and answers no complaint

**State:** fixed.

**How it showed.** A tester made each sync of the counts take 4 s. Questions were refused, and after a clean restart 57 of 81 packets were left. 0.2.0 kept them all.

**Cause.** [Each write had gained a sync](power-cut-loses-counts.md), on the thread that also reads. Writes queued up faster than they ended, and outlasted the deadline of a stop.

**Fix.** Another thread syncs whatever has been written since its last turn.

**Test.** `test_a_slow_sync_holds_up_no_write_and_no_question` in tests/e2e/test_customer_counts.py. It fails with the programs from before the fix.

**Cost.** One more thread on an ingress.
