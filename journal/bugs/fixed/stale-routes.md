# stale-routes: a withdrawn route went on sending packets to the wrong egress

**State:** fixed.

**How it showed.** After the netlink socket had overflowed, a deleted IPv4 route stayed in use for as long as IPv6 routes were being
withdrawn.

**Cause.** A dump of the IPv6 table may skip routes when others are deleted meanwhile. So after such a dump nothing was swept, in either
family.

**Fix.** The kernel can lose its place only between two reads. The follower notes those gaps, and sweeps everything that a dump has not
named, except IPv6 routes within a gap. The size of a read changes from dump to dump, so the gaps move. What 30 dumps in a row have missed
goes too.

**Test.** `tests/e2e/test_stale_routes.py -k copy`. The first test fails without the fix, and is the case that first showed the bug. It now
allows six dumps, where it allowed 30 s, in which 15 to 20 were made.

**Cost.** The dumps still repeat while the churn lasts. The gaps rest on the order in which Linux lists IPv6 routes.

**Second reader.** Broke the first mend, which swept what three dumps in a row had missed. Dumps tend to skip the same routes: beside steady
churn, up to 12 live routes of 50,000 left the copy for seconds. With the gaps none did. The second test failed twice of two
with the first mend.

**Second reader, of this fix.** With the gaps taken out, the second test fails. It now runs after the other tests, since all namespaces
share one lock for their routes, and its file took 3.7 minutes on a busy machine. The first test's control is gone: `test_kernel_routes.py`
has that case.
