# Hosts as they are

**The problem.** A tester tried the release on hosts that differ from the test suite's in ordinary ways, and found 19 faults. Another found that a slow or full disk stops traffic.
Most had one plain fix, and [the guide](../../docs/install/hosts.md) says how each case behaves now. These needed a choice.

## A saved firewall

The tables had `flags owner`. `nft list ruleset` saves them, the kernel refuses to load them, and a restart of nftables then left the host with none of its own rules.

| option | outcome |
|---|---|
| A warning in the guide | What there was. The host loses its whole firewall if nobody reads it |
| A locked table whose name is printed as another, by a trailing space | Not built. nft's text has no way to write such a name, and `nft list table` would fail |
| An ordinary table, put back on the kernel's notice | Not kept alone: the egress would be open until it is back, which took 87 ms in one trial on busy cores |
| **The same, and packets for the host wait while a notice is unread** | 100 flushes under 20,000 forbidden packets/s: 183 of 300,000 passed. A stream beside them lost none of 12,158 |

So this is **a trade**: the lock let nothing through. What passes now was on its way between the last look and the kernel's notice. Only root on the host can open that gap, and its own rules are gone for longer.
A look is one `poll`, after each read of the socket that delivers something, and every 0.1 ms within one. Its cost was not measured.

## Source addresses

| for | chosen | rejected |
|---|---|---|
| a link's datagrams | `IP_PKTINFO` on each message, while the host has the address | A sender that is bound to it draws all that arrives there |
| a `listen` that the host lacks | `IP_FREEBIND`, and an alarm | To listen everywhere instead would serve NAT too, but open the port where the operator had not |
| what the host sends into the mesh | `tally0` borrows a certified address, only if the kernel would choose another | A source on each route misses a routing daemon's routes, and the kernel deletes such routes with the address |

Link-local neighbours are refused. To support them, every table of neighbours and the guess at their wires would need a device beside each address.

## Disks

With syncs of 0.8 s a checkpoint passed the 2 s that a commit was given, and the router left the mesh. The 2 s are there so that a verdict crosses the mesh within Δ, so they now hold for a whole commit only while a record waits.
Otherwise each sync gets them. SQLite says nothing between its syncs, so a thin VFS counts them. To move the checkpoint out of the commit would not do: the next commit starts the log afresh, with two syncs.
With syncs of 0.5 to 1.2 s for three minutes, four meshes lost none of 18,800 packets each. The tester had seen outages of up to 6.4 s.

By promise 3 a router with a full disk can relay no verdict. It [stays until one needs room](../bugs/open/full-disk-cuts-customers.md).

## A way that loses large datagrams

A link keeps order, so one large packet held up all behind it until it was given up. Trains can cut any content into smaller pieces, so the link now uses datagrams of 1,232 bytes until a probe of the full size is answered.
There are only those two sizes: a forged probe can then cost a little overhead, and no more. One large ping every 2 s, and of 400 small ones, those lost or over 200 ms late:

| small datagrams begin | result |
|---|---|
| never | 192 |
| when a probe has gone unanswered for a second, at either end | 49 to 53 in five runs |
| also at tallyd's next look after a datagram was given up | 16 to 22 in three runs, and 50 in three. What a stall releases travels together, and is lost in turn |
| **as the link gives one up, each end by itself** | 13 or 14 in six runs |

Only a host that probes turns this on, so the simulator and the lab do without it. A way under 1,280 is no better off than before.

## Readings of the whole table

Only a device that has had a route can hide a deletion. That alone passed the tester's script, but not a variant in which each device also came up and went: 5 readings for 5 devices.
Every device has a route to fe80::/64 of one metric, so the deletion of each was in doubt. Those are now passed over, and the variant gives none.

## Wrong guesses

- `fib daddr oifname` would have shown in the output hook that [a route is passed over](../bugs/fixed/linkdown-route.md). The kernel refuses it there.
- To admit a source only after one refusal lost the first answer: 19 of 20.

## Edited tests

| test | before | now |
|---|---|---|
| `test_the_rules_outlast_a_flush_of_the_hosts_own_firewall`, moved to test_host_firewall.py | The table is listed at once after a flush | After a flush and three other changes, made while the router is paused, none of 100 forbidden packets that wait in its socket arrives, and the rules are as before. That asks more of the packets, but **no longer that the table never goes** |
| `test_a_backup_route_through_the_mesh_serves_while_a_port_has_no_carrier` | Its last check was expected to fail | It must hold |

**A second reader,** by reading only. The second is stricter. **The first is less strict, because the product now promises less.** 0.1.0 promised a table that no other program can flush, so no forbidden packet could pass.
The new test pauses the router for the change, and so leaves out the one case in which packets do pass: a flush while it is delivering. No test shows that case, and none could pass. Only the lock would be as strict.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `hosts.md`, "The check":**

If the host lacks the address in `listen`, the files may be another host's, so its folders, ports and devices are not checked. A router that runs is taken to hold its own ledger, ports and TUN device.

`/etc/tallymesh/tallyd.yaml` is the service's, so that file and all that it names must also be open to the user `tallymesh`. For a port under 1024, the check asks systemd whether the unit has CAP_NET_BIND_SERVICE. It does not see the unit's sandbox:

A router whose loop hangs for 30 s is restarted. A disk that hangs does not cause that, and a systemd or journal that hangs holds up no packet. A unit of your own gets the same from `Type=notify` and `WatchdogSec=`.

**From `hosts.md`, "Addresses and NAT":**

Answers find their way back only to a certified address. So the host sends into the mesh from its first certified address of each family which is not deprecated, and if possible one that no other router is certified for. To choose yourself, put an address on `tally0`.

| address | `tallyd` |
|---|---|
| IPv4 | lends it to `tally0`, with the peer 127.0.74.76. It then serves every route into the mesh, `masquerade` and `redirect` |
| IPv4, on a device whose name sorts after `tally0`, such as `vlan10` | doubles each of its routes with one that names the source, since FRR would take `tally0` for that device. While nftables has a `masquerade` or `redirect` rule, it lends the address all the same. If FRR has run too, it raises an alarm instead: [put an address on `lo`](../bugs/open/nat-needs-an-address-on-tally0.md). Do that with `iptables-legacy` too |
| IPv6 | doubles its routes likewise, if the kernel might choose another |

In the last two cases a routing daemon's routes [need their own source](../../docs/install/hosts.md#beside-a-routing-daemon).

**From `hosts.md`, "Kernel settings":**

| setting | effect |
|---|---|
| `rp_filter` | Use 0 or 2. With 1, packets and ICMP errors from a source that is not routed into the mesh are lost, so path MTU discovery can fail. For 2 to work, `tally0` has the address 127.0.74.75 while it has borrowed none |
| `ip_nonlocal_bind`, `bindv6only` | None. An address is the host's only if the kernel delivers to it, and `[::]` takes IPv4 too |
| `disable_ipv6` | IPv4, transit and reloads work. Any route of `routes` that the kernel refuses raises an alarm, and is tried again each second |
| `ignore_routes_with_linkdown` | A backup route through the mesh serves customers as soon as a port loses its carrier. The host itself hears from behind it within about a second |

**From `hosts.md`, "A small MTU":**

Meanwhile datagrams cross in IP fragments, if the kernel knows of that MTU. If the way loses them in silence, the link stalls for about a second, and then sends only datagrams that fit an MTU of 1,280.
A busy link may fail once meanwhile. A full packet then takes two datagrams. On a way that is narrower still, each large packet holds up all others for 0.6 s.

**From `mesh-file.md`, "Changes":**

| to | do |
|---|---|
| lower `datagram_bytes` | Set it, and drain and restart one router at a time. All go on accepting the old size. Then set `accept_datagram_bytes` to the new one, and restart them in turn again: until then, a compromised router can have others send the old size. Packets that fit 1,472 bytes are always carried. If the old size was larger, `too_big` in `tally show drops` at a transit router means that some router still sends it |
