# tallyd's own routes

**The problem.** Eight bugs had three causes. `tallyd` believed that a route was there until the kernel told it otherwise. It copied an address to its TUN device, which FRR does not expect.
And `tally keygen` had to split aggregates without seeing the host's routes.

**What was done.** `OwnRoutes` works out the routes from the configuration, the certificates, and the host's addresses and routes, and compares them with the kernel's list. A start, a reload, news and a timer all run that one function.
The kernel is asked only for static routes into the device, so it hands over none of a routing daemon's.

## The host's source address

| option | outcome |
|---|---|
| The device borrows a certified address | What there was. It covered a routing daemon's routes too, but broke FRR [in](../bugs/fixed/borrowed-address-breaks-frr.md) [two](../bugs/fixed/frr-takes-tally0-for-the-lan.md) ways |
| A source on each route | Linux deletes an IPv4 route with its source, so customers would lose theirs whenever VRRP moves an address |
| **A second route with the source, one metric lower** | Twice the routes, but only where the kernel would choose wrongly. A routing daemon must be told the source for its own |
| IPv6 address labels | Not built. To make one address win on this device changes which wins on the others |
| A rule that sends lookups with no source yet to a table of one route, if the main table's answer is the device (`suppress_ifgroup`) | Not built. It would cover a routing daemon's routes. But it also catches destinations with no route, and rules outlive the device |
| Source NAT in the firewall | Not built. It turns on connection tracking, and cannot tell an address that a program has chosen |

### IPv4 borrows again

A source on the routes left three holes, since [not everything asks the route](../bugs/fixed/host-uses-the-placeholder.md). All three ask the device, so in IPv4 it borrows the address again.

| option | outcome |
|---|---|
| **The device borrows the host's best IPv4 address, unless FRR would mistake it** | Mends all three, and gives a routing daemon's IPv4 routes their source. [Two stay](../bugs/open/nat-needs-an-address-on-tally0.md) where it may not borrow |
| **And where the host translates, and has no FRR** | Mends those two on such a host |
| It always borrows | With an IPv4 session that carries IPv6, FRR gave a customer on `vlan10` the next hop of `tally0` |
| A placeholder that is not a loopback address, and a source on every route | Not built. It would mend `redirect` and `route_localnet`, and not `masquerade` |

## Aggregates

| option | outcome |
|---|---|
| A table of its own, behind three policy rules | Not built. FRR and BIRD resolve next hops in the main table. A second table makes the kernel note every packet's next hop. And rules outlive the device |
| **Parts, only while the aggregate would beat the host's route** | The same choices as those rules, up to a second late |

## The metric

FRR takes the top byte for a distance. 254 loses even to a floating static route, and leaves 255 to the unreachable default route that FRR's manual puts in a VRF.
It also loses to iBGP, so an egress that announces the prefix of its own next hop might have displaced the route to it. FRR does not install such a route.

That metric also lost to routes that are meant as a last resort, which cut such hosts off: see [last-resort-wins](../bugs/fixed/last-resort-wins.md).

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `edge.md`, "The kernel's routes":**

- Routes straight into `tally0` with metric 4270000000, 4269999999 or 2048 are `tallyd`'s own. Give your static routes another metric.
  `tallyd` removes those that the setting `routes` no longer has. It puts the others back if they go: at once, or within a second if the kernel does not say so (10 s beside a full table).
  After `tally0` has been down they stay away for a second, so that FRR notices and puts its own back.
- The host's other routes to the same prefix win: FRR sees `tallyd`'s at distance 254. Two kinds lose, and can serve only as [a fallback](../../docs/install/hosts.md#while-tallyd-is-not-running).
  Against a route with a metric over 2048, other than a next hop of BIRD's, it adds one with 2048. Against a route of FRR's to `Null0` or `reject`, whether static or for an aggregate, it adds the prefix's two halves, which a single address does not have.
- A multipath route hashes by source and destination address, as Linux does by default, and not by port. An ICMP error goes with the connection that it is about.
- A route for one source or TOS is matched after the host's firewall has translated or re-marked the packet. As in the kernel, an IPv6 route for one source hides its prefix's plain route from other sources.

**From `mesh-file.md`, "Routes":**

Without it, each edge gets all the other routers' prefixes, and learns those of a new edge by itself within seconds. It keeps them in `learned_routes` in its state folder, until it is reloaded or restarted after that edge has been removed or retired, or its certificate disowned. After a restart that takes 30 s.

Another router's aggregate may cover this router's own prefixes or its neighbours' addresses. Without `routes`, it is then routed in parts that leave those out, for as long as it would beat the host's own route to them.
That is not done for a default route.
