# rule-makes-host-deaf: a host that reached the mesh by a policy rule got no answers

**State:** fixed.

**How it showed.** A tester showed it on real routers, with rules on a mark, a port and a user. A rule on the source passed.

**Cause.** The guard looked up the way back with no mark, ports or user.

**Fix.** The firewall notes each flow that the host really sends into the mesh, and lets its answers pass. A flow that leaves another way is forgotten at once, so that a peer on a LAN is not open to forgery after a detour.
Conntrack would do the same, but to name it turns it on for every packet of the host. Connections that begin at the far end are [another bug](../open/rule-hides-a-listener.md).

**Wrong guesses.** One set with a short and a long timeout made a saved ruleset fail to load. A `typeof` of five parts crashes libnftables 1.0.6.

**Test.** `test_a_host_that_reaches_the_mesh_by_a_rule_hears_the_answers` in [test_ways_back.py](../../../tests/e2e/test_ways_back.py), which fails before. The next test holds the guard shut.

**Cost.** Up to four lookups in sets for each packet that the host itself sends, but for its links' datagrams from the router's port.
