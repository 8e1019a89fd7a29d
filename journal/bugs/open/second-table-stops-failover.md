# second-table-stops-failover: a multipath route stayed on a dead egress that another table had too

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A multipath route does not leave a dead egress that another table has too, if a policy rule for either asks about users, or if the flow is translated after routing and a rule asks about ports, or its sender uses several marks or TOS.

**How it showed.** Found by a tester. The main table led by b and c, and a tenant's by b alone. 15 s after b's death, flows of the main table were still lost.

**Cause.** The kernel notes only the next hop that a packet took. Both tables had that one, so only what they share was known to be right.

**Fix.** From the first such packet on, the kernel also notes what its rules saw: the source before translation, the mark and the incoming device. `tallyd` asks it which table it would choose for those, and adds that table's other next hops, after the shared ones.
If a rule asks about ports, the protocol or the TOS, they are passed with the question [as they were routed](../fixed/changed-flow-takes-other-table.md). So ICMP fails over too, and a packet that is remarked after routing.
Where that cannot be told, the packet keeps only the shared ones, as before. So it is if packets that look alike have had two origins within a second, or if a mark has changed since they were routed.

**Tried.** Rules on users. `meta skuid` gives the user who made the socket, and the rules go by its owner. After `fchown` the two differ, and 24 of 24 flows of the tenant came out at the other site.
One map from a flow to its whole origin: nft 1.0.6 aborts on a key or a value of over 16 bytes, and `nft list ruleset` on a set with a key of five parts.

nft 1.0.6 also refuses a map to `ct original proto-src`, so a translated source port is not noted. The kernel answers no question about other protocols than TCP, UDP and ICMP.

**Test.** [test_tables_fail_over.py](../../../tests/e2e/test_tables_fail_over.py), in both families: by source, device, mark, ports and TOS, either way round, through NAT, and for the host's own programs. Its last test, with a rule on users, is expected to fail.

A second reader checked the expected failure that was replaced.

**Cost.** Only on a host whose tables overlap like this. There each packet into the mesh renews some thirty more notes in the kernel, and each of the overlapping ones costs about ten more questions. Neither was timed.
