# new-link-loses-packets: packets outran the certificates of a new link

**State:** fixed.

**How it showed.** A tester added a link by reloading its ends, with six wires of 20 ms beyond it. A stream lost all its packets for 0.1 s, as `bad_route`.

**Cause.** The ingress took the link once it was up. A certificate needs three crossings of each link and a packet one, so routers further on refused the route.

**Fix.** Routes avoid a link that has just been certified, unless it is the only way. They do so for 3 s and the time that its ends' certificates need to reach the last router, by their size and the map's delays and capacities. That also holds for the links of a router that joins.

A probe before each move would know, where this reckons. But it would cover neither backups nor new flows, and a refused probe looks like a drop.

**Test.** `ALinkThatIsAdded.IsUsedAndCostsNoPacket`, and `test_random_changes.py` on real routers.

**Cost.** The link is used 3 s later or more, and each router makes a path search or two. A router that restarts to get the link, in place of a reload, takes its whole map as old.
