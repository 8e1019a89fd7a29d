# one-customer-fills-strangers: one customer's forged sources shut every new source out

**State:** fixed.

**How it showed.** Found by a tester. After 70,000 forged sources, an egress with a default route by a wire passed 0 of 100 packets from new ones.

**Cause.** A source whose answers would leave by a wire is noted, and a packet was dropped if there was no room for that.

**Fix.** When the set is full, the source's /16 is noted instead. All of those fit, so the packet passes, and its answers still stay off the wire.

**Test.** `test_any_number_of_sources_beyond_a_wire_reach_a_customer_and_none_is_answered_there` in [test_guessed_wires.py](../../../tests/e2e/test_guessed_wires.py), which fails with the programs of a01601c2.

**Cost.** Meanwhile customers cannot send to that /16 by an underlay device either.
