# undo-overlooks-another-order: `tally avoid --undo` said that no order was left

**State:** fixed.

**How it showed.** Found by a tester. `tally avoid x a --undo` printed that no order keeps traffic off the link any longer, while `tally avoid x` stood, and did.

**Cause.** The text spoke for all orders, and an undo ends only the one about the same router or link.

**Fix.** It says which order has ended, and which it leaves.

**Test.** `test_undoing_the_order_about_a_link_says_that_one_about_its_router_stays` in [test_planned_work.py](../../../tests/e2e/test_planned_work.py).

**Cost.** None.
