# churn-loses-route-changes: route changes were thrown away while next hops kept changing

**State:** fixed.

**How it showed.** Found by a tester. The host had 20,000 nexthop objects, and one changed 100 times a second. A device went down, and 4,000 prefixes then moved to another egress. 20 still came out at the old one a minute later.

**Cause.** A new reading of the table first discards the notifications that it replaces. The kernel marked each dump of the objects as interrupted, so the reading was given up before it came to the routes. [Only the first reading](restart-misroutes.md) went on in that case.

**Fix.** Every reading goes on, and another follows it.

**Test.** `test_a_route_that_went_without_a_word_is_missed_while_next_hops_keep_changing`, in `tests/e2e/test_stale_routes.py`.

**Cost.** While such changes last, the whole table is read again and again, with a second between, on the follower's own thread.

**Second reader.** A tester kept one of 20,000 next hops changing, deleted a device, and then replaced or deleted about 3,500 routes of both families, of which many had used nexthop objects. All 12,000 answers of the ingress, 4 s after each batch, were right.
