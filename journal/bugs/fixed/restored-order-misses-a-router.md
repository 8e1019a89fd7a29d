# restored-order-misses-a-router: an order that a disowning brought back did not reach a router that never had it

**State:** fixed.

**Found by.** A tester.

**How it showed.** A router was off at an `avoid`, and came back after a thief had undone it. After `--disown` the order was back everywhere but there.

**Cause.** Its neighbours were reloaded first, and passed the order on once. It still took the thief's for the later one, and dropped theirs.

**Fix.** A signed order that a neighbour passes on, and that is replaced here, goes on the shelf like one that the router has held itself.

**Test.** `test_an_order_that_is_back_reaches_a_router_that_never_had_it_and_is_reloaded_last` in `test_disowning.py`.

**Cost.** One signature check for such an order, and at most 64 entries for each subject, as before.
