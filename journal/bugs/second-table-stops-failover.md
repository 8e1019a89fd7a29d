# second-table-stops-failover: a multipath route stayed on a dead egress that another table had too

**State:** partly fixed; the rest was not reached.
**Known issue:** A multipath route does not leave a dead egress that another table has too, if a policy rule for either asks about users, or about ports or a TOS that the packet does not show as it was routed.

**How it showed.** Found by a tester. The main table led by b and c, and a tenant's by b alone. 15 s after b's death, flows of the main table were still lost.

**Cause.** The kernel notes only the next hop that a packet took. Both tables had that one, so only what they share was known to be right.

**Fix.** From the first such packet on, the kernel also notes what its rules saw: the source before translation, the mark and the incoming device. `tallyd` asks it which table it would choose for those, and adds that table's other next hops, after the shared ones.
If a rule asks about ports, the protocol or the TOS, the packet's own are passed with the question, provided that one from its source has just been routed with the same.
Where that cannot be told, the packet keeps only the shared ones, as before. So it is if packets that look alike have had two origins within a second, or if a mark has changed since they were routed.

**Tried.** Rules on users. `meta skuid` gives the user who made the socket, and the rules go by its owner. After `fchown` the two differ, and 24 of 24 flows of the tenant came out at the other site.
One map from a flow to its whole origin: nft 1.0.6 aborts on a key or a value of over 16 bytes, and `nft list ruleset` on a set with a key of five parts.

nft 1.0.6 also refuses a map to `ct original proto-src`, so a translated source port is not noted. The kernel answers no question about other protocols than TCP, UDP and ICMP.

**To try.** Pass ICMP's protocol with the question, and note the TOS of packets that are remarked after routing.

**Test.** [test_tables_fail_over.py](../../tests/e2e/test_tables_fail_over.py), in both families: by source, device, mark, ports and TOS, either way round, through NAT, and for the host's own programs. Its last test, with a rule on users, is expected to fail.

**Cost.** Only on a host whose tables overlap like this. There each packet into the mesh renews some twenty more notes in the kernel, and each of the overlapping ones costs six more questions. Neither was timed.
