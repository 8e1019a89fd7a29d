# page-undone-order: liars that are half of those asked can have the page draw an undone order

**State:** partly fixed; the rest was not reached.
**Known issue:** Liars that are half of the routers asked can have the page draw an order that the operator has undone, until its time runs out. It says whose word that is. And the page sees no split where accused segments close the last way.

**How it showed.** It is what [the page's mends](../../decisions/page-operations.md) left.

**Cause.** The operator's signature shows that an order was given, and not that it stands. A vote alone would show no order to one who asks a single router.

**To try.** Ask for the signed undo too, which any correct router can show.

**Test.** `test_an_order_that_was_undone_is_not_drawn_on_a_liars_word`, for the order, is expected to fail.
