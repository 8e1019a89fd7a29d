# ipv6-off-refuses-reloads: a host without IPv6 refused a reload that added an IPv6 route

**State:** fixed.

**How it showed.** Found by a tester. Another router got a new IPv6 prefix. On a host with IPv6 switched off the whole reload failed, though `tallyd --check` passed.

**Cause.** A start went on past a refused route, and a reload did not.

**Fix.** One function serves both. A route that is refused for lack of IPv6 raises an alarm and is tried again. Any other refusal of a new route still undoes the reload.

**Test.** `test_a_host_without_ipv6_takes_a_reload_that_adds_an_ipv6_route` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py). `test_a_reload_that_is_refused_changes_nothing` used this refusal. It now gets one from an MTU that is too small for IPv6, and asserts the same.

**Cost.** None.

**A second reader** checked the edit to `test_reloads.py`: the kernel still refuses a route there, and the reload changes nothing.
