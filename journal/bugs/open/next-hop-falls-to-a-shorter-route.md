# next-hop-falls-to-a-shorter-route: a routing daemon sends BGP's prefixes round a stopped edge

**State:** not reached.

**Known issue:** While `tallyd` is stopped, FRR or BIRD may resolve a next hop in the mesh by a shorter route, and send BGP's prefixes that way in the clear until the session times out. Give it a null route for the next hops' prefix.

**How it shows.** Found by a tester. The daemon has 10.0.0.0/7 by an uplink, and the mesh 10.0.0.0/8. When `tallyd` is killed, FRR 8.4 and BIRD 2.0.12 both move their routes from `tally0` to the uplink, in both families.
FRR does the same by a last resort of the kernel's for 10.0.0.0/8. By the kernel's default route it does not.

**Cause.** The daemon does not see the [discard routes](../../decisions/discard-routes.md), and its own routes beat them. It keeps its peer's routes until the hold timer ends.

**What helps.** A null route in the daemon for the next hops' prefix, as in [the manual](../../../docs/install/hosts.md#while-tallyd-is-not-running). With it none leaks, with either daemon, and the routes come back with `tallyd`.
[The install guide now has it](../fixed/guide-leaks-at-a-stop.md).

**Why it is open.** The routes that leak are the daemon's, and look like those of a prefix that has rightly moved to an uplink. One design was built for FRR, and lost. None was built for BIRD.

**Test.** `test_a_null_route_keeps_bgps_next_hops_from_a_shorter_route` in [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py), with the null route and without.

## The design that lost

FRR puts all that it resolves by into the kernel, so `tallyd` can see which of its next hops have another way. In 028aed6c each of those got a host route into the mesh, and under it a null route that FRR sees.
That stopped the leak in the test above without the operator's null route. [The patch](next-hop-falls-to-a-shorter-route.patch) has the code and its tests. It applies to the commit that added it.

[A tester](../../runs/testers-of-speed.md#what-broke) found two faults, and it was taken out before any release:

- **It cut healthy edges apart, for good.** FRR sees the host routes too, and `redistribute kernel` announces them. One such edge drew a second edge's packets for a third edge's address, and dropped them.
  The sessions between those two stayed down, and their prefixes were lost. A filter of just the mesh's prefixes did not help, and an upgrade alone would have brought it on. [test_redistribution.py](../../../tests/e2e/test_redistribution.py) fails with the patch.
- **It missed a shorter route that comes while `tallyd` is stopped,** as when an uplink returns. No null route had been left, so both families leaked.

The operator's null route holds in both cases. So it was still needed, and the design added only a way to fail. The wrong guess was that a few redistributed addresses do no harm: they are the addresses of the sessions.

| other option | outcome |
|---|---|
| Discard routes that FRR sees | Tried by hand. Nothing leaks. But under `redistribute kernel` the stopped edge went on announcing 10.0.0.0/8, even at distance 255, and would draw a customer's traffic for good |
| A null route for every next hop | Not built. In that trial FRR took a next hop on a null route for valid. So a prefix with a second path would wait for the hold timer, where it moves at once |
| A firewall set of the prefixes that went into the mesh | Not built. It stops a prefix that has rightly moved too, and may hold a full table |
| A process that holds the device | Not built. See the argument |
| The patch, and `tallyd` ignores a route to another router's certified address | Not built. It would leave the second fault |

## Can it be mended at all?

**Why nothing was thought to mend BIRD.** BIRD without `learn` reads no route of the kernel's, and need export none but BGP's. Take two hosts. On the first, BIRD has a shorter route to the next hop, by the uplink.
On the second it has none, but a second path to the prefix by the same uplink, which is meant to take over.

- *Before the stop,* both kernels hold the same routes. So an alarm would be raised on both or on neither, and also on every host that has the manual's null route.
- *After it,* BIRD makes the same change in both kernels, and the packets are the same. Whatever stops them on the first host breaks the second.
- *To prevent the change,* BIRD must not see the device go, which is its only input. Then the second host never learns that its edge has stopped: its announcements and static routes stay, and so does the device for `fallback_routes`.

The same two hosts can be built with FRR, with `resolve-via-default` on the first. But a null route for every next hop would mend that, and cost the second host only its hold time, which is no proof.

**The argument, tried.** **It is no proof for BIRD either, so this stays a known issue.** A second reader agrees that the kernel does not tell the two hosts apart. But BIRD's control socket does, so an alarm is possible.
And a firewall set whose entries expire after the hold time would cost the second host only that time, as with FRR. Neither was built.

That set could be filled at an orderly stop, and so cost a running router nothing. But `tallyd` does not know the hold time, BIRD's is 240 s by default, and a session that finds its peer by the uplink never ends.
So each planned stop would cut off every prefix with a second path for minutes, and a killed router would still leak. It was weighed, and not built.
