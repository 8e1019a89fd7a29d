# Routes: from certificates alone to the kernel's table

## The problem

Only prefixes in certificates were routed. BIRD's iBGP came up across the mesh, and its traffic was dropped as `no_route`.
And certified prefixes had four faults of their own, each now a test in `tests/e2e/test_prefixes.py` that fails on bb59a2c:

| fault | cause | now |
|---|---|---|
| A prefix on two routers never failed over | the table kept the first owner that it met | it keeps all, and the nearest in reach wins |
| A removed router kept its prefixes | nothing ever takes a certificate back | a prefix counts only while its owner is in reach, so nothing need expire |
| With 100,000, links were up and nothing moved | the certificate was larger than a control message | it is refused, by `tally keygen` and `tallyd` |
| A reload of 50,000 stopped forwarding for 8 s | YAML, a system call for each route and a quadratic comparison, all on the loop | a thread does the first two, and a set the third |

The bound is 128 KiB, some 7,000 IPv4 prefixes, which is lower than what used to forward. But evidence is one message of at
most 1 MiB, and holds up to five certificates: larger ones could make it too large to send.

## Who looks up the next hop

A TUN device hands over a packet without the next hop that the kernel chose.

| option | for | against |
|---|---|---|
| **Copy the table by netlink** (built) | any routing daemon works as it is | memory, and netlink's traps |
| Ask the kernel for each new destination, and cache | no copy | an address scan makes a system call of every packet, and the cache needs the same notifications |
| A TAP device, with an Ethernet address for each egress | no copy; policy routing would work | the kernel would ask ARP about every destination in a certified prefix, and `tallyd` would have to speak ARP and ND |

The last two were only argued. The copy uses only routes into the mesh, since a packet whose best route led elsewhere
never reaches us. The core gained one call, `Host::next_hops`: it resolves a next hop just as it does a destination.

The copy is a hash table in 256 shards, looked up once for each prefix length in use. One table would stop the loop
while it doubled. A thread reads netlink and hands over 512 changes at a time, so the table has no lock.
[The figures](../runs/earlier-results/full-table.md): 140 MB, and a whole table read in about two seconds.

## Traps

- The kernel deletes routes in silence when their nexthop object, device or source address goes. Objects are therefore known by a serial number of
  our own, and a device that goes down or loses an address causes a resync.
- A dump and notifications on one socket can cross. They have a socket each, and notifications are applied after the dump.
- A dump of the IPv6 table finds its place by counting, so a deletion can make it skip other routes. Such a dump removes
  nothing, and is repeated. This is from knowledge of the kernel's code: no test provokes it.
- IPv6 announces the hops of a multipath route one at a time. So the copy holds hops, each with the route that it belongs to
  ([equal-metric](../bugs/fixed/equal-metric.md)).
- BIRD leaves out the next hop on a point-to-point device. The guide has the export filter that puts it back. FRR needed nothing.

## What we got wrong

We took care to keep netlink off the loop, and yet links failed while BIRD loaded its table: the router stood still for 0.9 s.
The benchmark polled the status, and the status read the TUN device's drop counter with `getifaddrs()`, which is netlink too, and can wait
for the kernel's routing lock. So a Prometheus scrape could have done the same to the first version. The counter now comes from `/proc`,
and the stall has not come back.
