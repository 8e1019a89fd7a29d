# backup-after-a-stop: a backup route that comes after a stop is not outranked

**State:** not reached.

**Known issue:** A route for a prefix of the mesh with a metric over 2048, which the host first gets while `tallyd` is stopped, takes that prefix's packets in the clear. Run `tallyd --discard` before you add it.

**How it shows.** [The design](../../decisions/discard-routes.md#details-from-the-manual) admitted it, but the manual did not. It came up again when the random test for failing closed was written, which therefore draws new backups only after a boot.

**Cause.** A running router keeps the discard route of metric 2048 only where it knows of such a route. It cannot keep one everywhere: its own route of 2048 would have to lie above, and would displace FRR's.

| weighed | why not |
|---|---|
| Add them all at an orderly stop | A restart that holds the device would refuse packets that now wait in it, and a crash would still leak |
| `ExecStopPost=tallyd --discard` | The same refusals. It also discards aggregates whole, and so cuts off customers that a stopped edge still reaches |
| When the device goes, the package's watch adds one for each discard route that is there | The next to try |

**Test.** `test_nor_does_one_that_comes_after_a_stop` in [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py).
