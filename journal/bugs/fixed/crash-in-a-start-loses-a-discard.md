# crash-in-a-start-loses-a-discard: a crash early in a start left backup routes open

**State:** fixed.

**How it showed.** Found by a tester. `tallyd` was killed as it outranked 500 backup routes. Up to 222 prefixes then left in the clear until the next start, in 15 of 15 aimed kills.

**Cause.** The route of metric 2048 replaced the discard route of that metric, which was added again only after all other routes.

**Fix.** A discard route of metric 2047 stands in while the two change places, one prefix at a time. The next start ends one that a crash has left, and so does a purge.

| weighed | why not |
|---|---|
| Put the route in front of the discard route | IPv4 can, but IPv6 puts a new route last, and takes no second discard route of one metric |
| Add the discard route again at once | The window is shorter, and still there |
| The metric 2049 for the discard route | It ties with a backup of 2049, which then comes first in IPv6 |

**Test.** `test_a_crash_just_as_a_backup_is_outranked_leaves_it_closed` in [test_failing_closed.py](../../../tests/e2e/test_failing_closed.py), and the random test there, which asks the kernel after every change. Both fail with 0.4.0. The tester's case: 0 of 5 kills.

**Cost.** Two more changes for each such prefix, at a start. If a dump of the router's own routes skips one of these, its prefix is refused for the time of two changes.

**Tried by a tester.** The script held in 5 of 5 crashes.
