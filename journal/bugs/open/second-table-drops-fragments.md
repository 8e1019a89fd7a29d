# second-table-drops-fragments

**State:** not reached.
**Known issue:** If a multipath route into the mesh hashes by ports, and the host has a rule for another table, fragments are dropped in the first second after each pause. The rule need not match them.

**How it showed.** A tester sent bursts of UDP 1.3 s apart, beside a VPN's rule. Of 80 large datagrams 5 arrived, and all small ones did.

**Cause.** The pair of addresses takes both hops of one route, so it counts as moved. Fragments show no ports, so `by_the_notes` has nothing else to go by.

**To try.** Do not count a change between the hops of one route as a move.

**Test.** [Its script](../../../tests/finds/cables/second-table-drops-fragments) is expected to fail.
