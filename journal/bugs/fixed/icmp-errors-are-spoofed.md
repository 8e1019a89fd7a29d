# icmp-errors-are-spoofed: an edge's host missed ICMP errors that came by a second ingress

**State:** fixed.

**How it showed.** A tester showed it on real routers in four runs of four, with a control that passes.

**Cause.** The router's check of sources made no exception for ICMP errors, as the firewall's did.

**Fix.** That of [nat-answers-are-spoofed](nat-answers-are-spoofed.md): only the firewall checks, with one list of errors.

**Test.** `test_the_host_learns_a_paths_mtu_by_any_ingress` in [test_ways_back.py](../../../tests/e2e/test_ways_back.py), which fails before.

**Cost.** As on that page.
