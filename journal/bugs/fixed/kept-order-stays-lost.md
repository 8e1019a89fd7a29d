# kept-order-stays-lost: `tally key keep` did not bring back an order that a rotation had left out

**State:** fixed.

**Found by.** A tester.

**How it showed.** An offline rotation from a backup ended an `avoid`, with no alarm. `tally key keep` found nothing at the routers, and from the file it had no effect until a restart.

**Cause.** The order was dropped from memory, and only a start looked at the disk.

**Fix.** A router shelves such an order. It names it in the alarm, hands it to `tally key keep`, and looks at the shelf at each reload.

**Test.** `test_an_order_that_a_rotation_has_left_out_is_named_and_comes_back_once_it_is_kept` in `test_stale_folder.py`.

**Cost.** After a rotation, each reload checks the orders' signatures.
