# restart-misroutes: after a restart, packets came out at the wrong router

**State:** fixed.

**How it showed.** Found by a tester. With 900,000 routes in the kernel, for 1.5 to 2.3 s after a restart all packets came out at the router with the default prefix.

**Cause.** tallyd forwarded while it was still reading the table.

**Fix.** Until it has read it once, it drops customers' packets, and counts them as `routes_unread`.

**Test.** `test_after_a_restart_no_packet_goes_by_half_of_the_table`, in `tests/e2e/test_stale_routes.py`.

**Cost.** For that time packets to certified prefixes are lost too. Transit is not touched.

**Second reader.** A tester restarted a router with 900,000 routes three times, and no packet came out at the wrong one. But with 20,000 nexthop objects and 100 changes a second, the kernel marked every dump as interrupted, so all customers' packets were dropped for as long as that lasted.
The first reading now goes on, and another follows it. `test_a_router_that_starts_while_next_hops_keep_changing_carries_its_customers` fails without that.
Another tester repeated that with the mend: in three restarts amid the changes, customers' packets flowed again within 1.3 s.
