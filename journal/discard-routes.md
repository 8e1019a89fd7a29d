# Discard routes

**The problem.** [A stopped edge sent the mesh's packets in the clear](bugs/stopped-edge-in-the-clear.md): 20 of 20. Whatever stops them must outlast the process and its device, and be there before the network is.

## What stops them

| option | outcome |
|---|---|
| **An `unreachable` route under each of `tallyd`'s, in the main table** | None leaks in either family. The longest prefix still wins, so every route of the host's that won before still does |
| A device that persists | Not built. FRR and BIRD withdraw their routes when it loses its carrier, `ignore_routes_with_linkdown` passes over the rest, and it does not cover a device that is down |
| A firewall rule | Not built. `tallyd`'s tables are locked and so go with it, and an unlocked one goes with any flush. It would also have to know which of the host's longer routes may win |
| A table of its own behind policy rules | Not built. A second table has every packet [checked against the kernel's notes](bugs/route-before-its-notice.md) |

## Beside a routing daemon

The routes have the protocol `kernel`. With FRR 8.4 and BIRD 2.0.12, both told to take in the kernel's routes, an `unreachable` route of the usual protocol `boot` shows in their tables, and ours do not.
So they are not redistributed, and no next hop resolves by them. Later BIRDs would see them with `learn all`.

A routing daemon's own routes go with the device, and would go with their sessions anyway. `tallyd` cannot tell a prefix that must wait for the mesh from one that has rightly moved to an uplink, so it lays nothing under them.
An operator who names them in `routes` gets both: the daemon's route wins by its metric, and the discard route lies below. That is tested with both daemons.

## Smaller choices

| question | chosen | why |
|---|---|---|
| Whose is a route? | The metric is a hash of the device's name | With one metric, two meshes on a host would remove each other's |
| Aggregates at boot | Whole | The host has no routes yet to split them by, and the parts could beat its own subnet |
| A fallback for part of a route | Refused | The parts would need routes into the mesh too, which would beat the host's routes of a length between |
| A route that no file explains | Stays until all routers are in reach, if the router learns | Its file may be lost, or may not have been written before a crash |
| A disowned certificate | Its prefixes lose their discard routes too | The operator has said that they are a thief's, who could otherwise cut the host off from any address for good |

**A wrong guess.** It seemed enough to pass over our own discard route when it is the answer to a search among the host's black holes. But it hid a longer black hole that leads to a nexthop object, and an aggregate was split without need. An old test caught it. Ours are left out before the search.
