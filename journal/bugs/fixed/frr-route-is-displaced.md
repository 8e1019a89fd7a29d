# frr-route-is-displaced: a route into the mesh made FRR withdraw its own

**State:** fixed.

**How it showed.** Found by a tester. An edge reached its neighbours by a default route from FRR. Another router was certified for 0.0.0.0/0, FRR took its route out of the kernel, and the edge lost every link.

**Cause.** FRR reads a kernel route's distance from the top byte of its metric, and 2048 gives 0.

**Fix.** The metric is 4270000000, which FRR reads as distance 254.

**Test.** `test_a_route_of_frr_to_the_same_prefix_wins_even_a_floating_one` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py). The next there checks that an iBGP route does not displace the one by which its own next hop is reached.

**Cost.** A route of the host's to the same prefix that used to lose now wins: one of FRR's, or one of BIRD's with a metric over 2048. [Last resorts](last-resort-wins.md) still lose.
