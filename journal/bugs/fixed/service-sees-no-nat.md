# service-sees-no-nat: under the packaged unit, translated flows did not fail over

**State:** fixed.

**How it showed.** Found by a tester, who mounted /proc as the unit does. With source NAT and two tables that shared an egress, 13 of 32 flows were still lost 12 s after that egress had died.

**Cause.** The fix of [second-table-stops-failover](../open/second-table-stops-failover.md) notes the source before translation only if the kernel already tracks connections. It read that in /proc/sys, which `ProcSubset=pid` hides.

**Fix.** It asks by netlink. The running router reads nothing else there: only the warnings of `tallyd --check` do.

**Test.** [test_tables_fail_over.py](../../../tests/e2e/test_tables_fail_over.py) now hides that folder from its router, so `test_so_it_is_when_all_sources_are_translated_to_one` fails before.

**Cost.** It needs the kernel's module `nf_conntrack_netlink`, which the question loads.

**A second reader** checked the fixture's edit: it only takes something from the router.
