# laundering: an egress sent an attacker's flood on in its own name

**State:** fixed.

**How it showed.** A convicted router named `a` as the egress of packets for `b`. The kernel of `a` routed them back into the mesh, where they took its own line, and 97% of its customer's packets were lost.

**Cause.** Only the kernel knows where a packet will go next, and nothing told it to refuse.

**Fix.** `tallyd` installs an nftables table itself (`daemon/firewall`), which drops what would go from its device back into it. The table belongs to the process, so `nft flush ruleset` leaves it, and `tallyd` does not start without it. A rule in the package's unit would have missed a router that is started by hand, and a flush would have removed it.

**Test.** `test_a_convicted_router_cannot_send_in_the_name_of_another` in tests/e2e/test_egress_host.py: all packets were sent on, and now none. The first case, a flood beside a stream, now loses 0.0%. Its test depended on speed, and was replaced by this count.

**Cost.** `tallyd` needs libnftables, and Linux 5.12 or later with nftables. [One TCP flow](../../runs/earlier-results/tcp.md#after-the-bug-fixes) is no slower than can be measured. One egress can no longer pass packets on to another by its own routes. What is left is [forged-sources](forged-sources.md).

**Second reader.** Tried it over IPv6, where it holds. By the kernel's history, the rules looked up sources in hooks where Linux allowed that only well after 5.12, so `tallyd` would not have started there; they now do it before routing. No old kernel was run.
The counts that replaced the floods fail on the old router, and passed three runs in which routers were paused at random. They had lost the check that no correct router is blamed, which is back.
