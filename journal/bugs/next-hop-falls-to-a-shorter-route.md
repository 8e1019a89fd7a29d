# next-hop-falls-to-a-shorter-route: a routing daemon sends BGP's prefixes round a stopped edge

**State:** partly fixed; the rest was not reached.
**Known issue:** While `tallyd` is stopped, BIRD may resolve a next hop in the mesh by a shorter route, as may FRR by the default route under `nht resolve-via-default`. BGP's prefixes then go that way in the clear until the session times out. Give the daemon a null route for the next hops' prefix, as the manual's lines for BIRD do.

**How it showed.** Found by a tester. The daemon has 10.0.0.0/7 by an uplink, and the mesh 10.0.0.0/8. When `tallyd` was killed, FRR 8.4 and BIRD 2.0.12 both moved their routes from `tally0` to the uplink, in both families.
FRR did the same by a last resort of the kernel's for 10.0.0.0/8. By the kernel's default route it does not, unless told to.

**Cause.** The daemon does not see the [discard routes](../discard-routes.md), and its own routes beat them. It keeps its peer's routes until the hold timer ends.

**Fix, for FRR.** FRR puts all that it resolves by into the kernel, so `tallyd` can see which of its next hops have another way. Each of those gets a host route into the mesh, and under it a null route that FRR sees (`daemon/exposed_next_hops.h`).

| option | outcome |
|---|---|
| Discard routes that FRR sees | Tried by hand. Nothing leaks. But under `redistribute kernel` the stopped edge went on announcing 10.0.0.0/8, even at distance 255, and would draw a customer's traffic for good |
| A null route for every next hop | Not built. In that trial FRR took a next hop on a null route for valid. So a prefix with a second path would wait for the hold timer, where it moves at once |
| **One for each next hop that has another way** | FRR would have kept such a next hop in any case, so no prefix moves later. Only those addresses are redistributed |
| A firewall set of the prefixes that went into the mesh | Not built. It stops a prefix that has rightly moved too, and may hold a full table |
| A process that holds the device | Not built. See the argument |

**Test.** [test_exposed_next_hops.py](../../tests/e2e/test_exposed_next_hops.py). BIRD without its null route is the expected failure.

**Cost.** Two routes for each such next hop, or three with a source. They come up to about a second after FRR's first route by it, or after the shorter route. A search of the copy of the kernel's table runs on the loop, at most twice a second while routes change.
A floating static route of FRR's does not carry such an address unless `fallback_routes` names it.

**Why nothing was thought to mend BIRD.** BIRD without `learn` reads no route of the kernel's, and need export none but BGP's. Take two hosts. On the first, BIRD has a shorter route to the next hop, by the uplink.
On the second it has none, but a second path to the prefix by the same uplink, which is meant to take over.

- *Before the stop,* both kernels hold the same routes. So an alarm would be raised on both or on neither, and also on every host that has the manual's null route.
- *After it,* BIRD makes the same change in both kernels, and the packets are the same. Whatever stops them on the first host breaks the second.
- *To prevent the change,* BIRD must not see the device go, which is its only input. Then the second host never learns that its edge has stopped: its announcements and static routes stay, and so does the device for `fallback_routes`.

The same two hosts can be built with FRR, with `resolve-via-default` on the first. But a null route for every next hop would mend that, and cost the second host only its hold time, which is no proof.

**The argument, tried.** **It is no proof for BIRD either, so this stays a known issue.** A second reader agrees that the kernel does not tell the two hosts apart. But BIRD's control socket does, so an alarm is possible.
And a firewall set whose entries expire after the hold time would cost the second host only that time, as with FRR. Neither was built.
