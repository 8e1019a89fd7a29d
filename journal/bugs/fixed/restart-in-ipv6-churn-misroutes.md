# restart-in-ipv6-churn-misroutes: after a restart, packets came out at the wrong site

**State:** fixed.

**How it showed.** Found by a tester. An edge routed a /20 to one egress and 2,000 longer prefixes to another, while other IPv6 routes changed. After 24 of 32 restarts, 11 to 42 packets came out at the wrong one.

**Cause.** The first reading counted as whole although it had gaps, and no older copy held the routes that it had skipped.

**Fix.** A destination is refused, as `routes_unread`, while it lies in a gap of every reading so far.

**Not chosen.** To refuse all until a reading has no gaps would never end beside steady changes.

**Test.** `test_a_route_that_the_first_reading_has_skipped_does_not_fall_to_a_shorter_one` in [test_failing_closed.py](../../../tests/e2e/test_failing_closed.py), which fails with 0.4.0. The tester's case: 0 packets after 8 restarts.

**Cost.** After a start beside such changes, the destinations near each gap are refused for one more reading, or a few: a second each, and the reading's own time. Each packet from the host takes one more lookup, in a table that is otherwise empty.

**Tried by a tester.** The script held in 8 of 8 restarts.
