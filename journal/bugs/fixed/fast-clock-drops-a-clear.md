# fast-clock-drops-a-clear: a router that booted over 30 days ahead stored an order and never acted on it

**State:** fixed.

**How it showed.** A tester booted a verdict's author 60 days ahead. It listed the `clear` that it was sent, and kept the verdict.

**Cause.** It found the order long over by its boot's clock, before its neighbours had put that right.

**Fix.** No order is long over before the router has caught up, and a `clear` is applied at every review.

**Test.** `test_a_router_that_boots_sixty_days_ahead_acts_on_an_order_that_it_has_missed` fails with the programs of a01601c2.

**Cost.** None.

**Second reader.** The test fails with the programs of a01601c2, but checks only that the order is logged. The tester's script also checks that the verdict goes, and holds.
