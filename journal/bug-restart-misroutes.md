# restart-misroutes: after a restart, packets came out at the wrong router

**State:** fixed.

**How it showed.** Found by a tester. With 900,000 routes in the kernel, for 1.5 to 2.3 s after a restart all packets came out at the router with the default prefix.

**Cause.** tallyd forwarded while it was still reading the table.

**Fix.** Until it has read it once, it drops customers' packets, and counts them as `routes_unread`.

**Test.** `test_after_a_restart_no_packet_goes_by_half_of_the_table`, in `tests/e2e/test_stale_routes.py`.

**Cost.** For that time packets to certified prefixes are lost too. Transit is not touched.

**Second reader.** None yet.
