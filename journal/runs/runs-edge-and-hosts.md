# Trials of the edge, the host and the operator's orders

A tester who wrote none of 0.4.0's fixes in these parts tried to break them, on real routers in network namespaces. The same tester read the tests that those fixes had edited, and mended what broke. Nobody else has read those repairs.

## What broke

| trial | seen | outcome |
|---|---|---|
| A stopped edge whose host has a last resort for the same prefix, or a default route under `0.0.0.0/0` | in the clear, in both families | [fixed](../decisions/discard-routes.md#a-last-resort-for-the-same-prefix) |
| A boot with a mistyped `tallyd.yaml` | no discard routes, as their author had said | [fixed](../decisions/discard-routes.md#a-boot-with-mistyped-files) |
| A prefix that an edge has only learned moves, and its old owner reloads first | in the clear until the new owner reloads | [fixed](../decisions/prefix-owners.md#a-move) |
| FRR or BIRD has a shorter route that covers BGP's next hops, and `tallyd` is killed | BGP's prefixes in the clear until the session times out | [open](../bugs/open/next-hop-falls-to-a-shorter-route.md); a null route stops it |
| `metrics` on 127.0.0.1, with `route_localnet` | a customer read them | [fixed](../bugs/fixed/customers-read-metrics.md) |
| One backup is restored twice, each time with a new key | the second time a lasting drain was lost | [fixed](../bugs/fixed/drain-lost-with-a-new-key.md) |

## What held

| part | trial |
|---|---|
| Upgrade | From 0.3.0 with the device held, then a crash, a stop, a start and the way back, under a stream: alone, beside FRR and beside BIRD, with `routes` named and left to `keygen`. No packet took the uplink |
| Stops | A customer's stream through six stops, kills and flaps of `tally0`. A boot while `lo` is down |
| Moves | 240 random moves of four nested prefixes among three sites, each of which reloaded about every second time. Whenever a true owner had reloaded, packets reached no other |
| Two ways in | From 0.3.0's own `keygen` through each step of the upgrade, and with the first way dead. The customer's packet arrived after every step, and in the end a forged one did not |
| Metrics | A customer by a link-local address, through `redirect`, after `nft flush ruleset`, and asking without pause through ten restarts |
| The borrowed address | A floating address came and went ten times, with crashes between, and then its device went. It left `tally0` each time, and the routes stayed |
| Wires | Bad checksums under bulk TCP, in both families: `lossy`, and neither blame nor the fault `offload`. Every host loses trains, and one restarts: no verdict |
| Drains | A backup and a new key while two of three neighbours are away, with a restart before they return. With all neighbours' disks full, or the router's own, the command exits with 3 and no packet is lost |
| `clear` | Of an `avoid`, while the ingress's disk is full, and through a kill of that ingress |

Not tried: a real boot or a real systemd, a real card's offloads, and VRF devices. Restored key folders and pardons were run only in the cases of `test_prefix_owners.py` and `test_dead_certificates.py`.

## The edited tests

| test | reading |
|---|---|
| `test_dead_certificates.py`, the routes that stay until a reload | **Was weaker.** It also took the retired router out of its neighbour's certificate, which ends the route by itself. That link stays again |
| Its three other tests that retire in place of replacing | As strict. What they demanded of `--replace` was the leak, and two tests forbid it |
| `test_own_routes.py`, no global address on `tally0` | Holds for IPv6 only, as the fix intends. What it stood for, FRR's next hop, is checked in both families |
| `test_ordinary_hosts.py`, `test_stale_routes.py`, `test_tables_fail_over.py` | The same faults and demands, in the borrowed address's terms. One host lacks `/etc/protocols` too |
| `test_late_notices.py`, `egresses_test.cc`, `test_reloads.py`, `test_service.py`, `test_architecture.py` | Stricter |
| `source_prefixes` for the attacker, in four files | Needed: else `tallyd` would drop those packets before the firewall, which they test. No assertion changed |
| Idle connections to the metrics, by the wire; the NOC's subject | As strict |
| Drains that exit with 3, or are given on the socket, in three files | As strict. Each demands one exact answer |
| `test_stopped_commands.py` | As strict: more runs count as confirmed, and must then be durable |
| `fluid_mesh.h`, `detours_test.cc`, `shunning_test.cc`, `admissions_test.cc`, `orders_test.cc` | Only interfaces changed, and a rig moved |
| `snapshot_test.cc` | It gains a case |

The tester's own repairs changed two expectations. In `test_guide.py` a boot leaves two discard routes for each prefix. In `prefix_plan_test.cc` the former owner's certificate is full too, as it names the successors.
