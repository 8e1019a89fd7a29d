# changed-flow-takes-other-table: a flow that was changed after routing came out at another table's site

**State:** fixed.

**How it showed.** A second reader let one sender use two tables that share a dead egress. The host changed the source port, the TOS or the mark after routing, to what the sender's other flows had. The first table's flows then came out at the second's site.

**Cause.** [The question for a packet's table](../open/second-table-stops-failover.md) trusted what the packet showed if any packet of its sender had just been routed with the same. That could be another flow's.

**Fix.** The kernel notes the mark and the DSCP as it routes, for each flow and each pair of addresses, and whether they differed within a second. It also notes which flows are translated afterwards. Their ports do not count, and they have only the pair's notes.

**Wrong guess.** nft 1.0.6 lists `@nh,0,16 & 0xfc` as `ip dscp`, and then cannot load the saved ruleset. So the other bits are set, not cleared.

**Test.** `test_a_flow_that_is_changed_after_routing_does_not_pass_for_another_of_its_sender`, in [test_tables_fail_over.py](../../../tests/e2e/test_tables_fail_over.py).

**Cost.** A translated flow keeps to the shared next hops under a rule on ports, or if its sender uses several marks for that destination. Ports that are rewritten with no connection tracking are not seen to be translated.
