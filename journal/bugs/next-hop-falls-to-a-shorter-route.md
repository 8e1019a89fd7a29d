# next-hop-falls-to-a-shorter-route: a routing daemon sends BGP's prefixes round a stopped edge

**State:** not reached.

**Known issue:** While `tallyd` is stopped, FRR or BIRD may resolve a next hop in the mesh by a shorter route, and send BGP's prefixes that way in the clear until the session times out. Give it a null route for the next hops' prefix.

**How it shows.** Found by a tester. The daemon has 10.0.0.0/7 by an uplink, and the mesh 10.0.0.0/8. When `tallyd` is killed, FRR 8.4 and BIRD 2.0.12 both move their routes from `tally0` to the uplink, in both families.
FRR does the same by a last resort of the kernel's for 10.0.0.0/8. By the kernel's default route it does not.

**Cause.** The daemon does not see the [discard routes](../discard-routes.md), and its own routes beat them. It keeps its peer's routes until the hold timer ends.

**What helps.** A null route in the daemon for the next hops' prefix, as in [the manual](../../docs/edge.md#while-tallyd-is-not-running). With it none leaks, with either daemon, and the routes come back with `tallyd`.

**Why it is open.** The routes that leak are the daemon's, and look like those of a prefix that has rightly moved to an uplink. Discard routes that FRR can see were not tried against this: BIRD would still not see them without `learn`, and `redistribute kernel` would draw traffic to a stopped edge.

**Test.** `test_a_null_route_keeps_bgps_next_hops_from_a_shorter_route` in [test_discard_routes.py](../../tests/e2e/test_discard_routes.py), with the null route and without.
