# Discard routes

**The problem.** [A stopped edge sent the mesh's packets in the clear](../bugs/fixed/stopped-edge-in-the-clear.md): 20 of 20. Whatever stops them must outlast the process and its device, and be there before the network is.

## What stops them

| option | outcome |
|---|---|
| **An `unreachable` route under each of `tallyd`'s, in the main table** | None leaks in either family. The longest prefix still wins, so every route of the host's that won before still does |
| A device that persists | Not built. FRR and BIRD withdraw their routes when it loses its carrier, `ignore_routes_with_linkdown` passes over the rest, and it does not cover a device that is down |
| A firewall rule | Not built. `tallyd`'s tables are locked and so go with it, and an unlocked one goes with any flush. It would also have to know which of the host's longer routes may win |
| A table of its own behind policy rules | Not built. A second table has every packet [checked against the kernel's notes](../bugs/fixed/route-before-its-notice.md) |

## Beside a routing daemon

The routes have the protocol `kernel`. With FRR 8.4 and BIRD 2.0.12, both told to take in the kernel's routes, an `unreachable` route of the usual protocol `boot` shows in their tables, and ours do not.
So they are not redistributed, and no next hop resolves by them. Later BIRDs would see them with `learn all`.

A routing daemon's own routes go with the device, and would go with their sessions anyway. `tallyd` cannot tell a prefix that must wait for the mesh from one that has rightly moved to an uplink, so it lays nothing under them.
An operator who names them in `routes` gets both: the daemon's route wins by its metric, and the discard route lies below. That is tested with both daemons.

But a daemon that does not see them [resolves its next hops by a shorter route](../bugs/open/next-hop-falls-to-a-shorter-route.md).

## A last resort for the same prefix

A host's route with a metric over 2048 loses to `tallyd`'s and beat the discard route, so a stopped edge sent by it in both families. With `0.0.0.0/0` in `routes`, every default route is such a route.

| option | outcome |
|---|---|
| **A second discard route with the metric 2048, behind `tallyd`'s** | None leaks. IPv6 puts a new route last among its equals, so `tallyd`'s replaces the discard route, which is then appended again. A boot adds one for every prefix, and `tallyd` removes the needless ones once it has read the host's routes |
| One with 2049 | Not built. It would tie with a host's route, and `tallyd` would take it for a last resort |
| Discard routes for the two halves | Not built. They would beat the host's better routes to that prefix too, and a single address has no halves |

## A boot with mistyped files

The boot's unit read only `tallyd.yaml`, so a file that was no YAML, or had `tun` or `routes` misspelt, failed open just when `tallyd` could not start. So each run saves what it routes, and the unit adds that too unless the files are sound.
To parse what is left of the file would miss a file that is cut short, and a damaged certificate. To add the saved routes always would outlast a sound file that has no device any more.
The state folder is sought in its usual place, and by the file's line for `state_dir` alone. The service also [keeps a copy in the usual place](../bugs/fixed/discard-fails-open.md).

## Smaller choices

| question | chosen | why |
|---|---|---|
| Whose is a route? | The metric is a hash of the device's name | With one metric, two meshes on a host would remove each other's |
| Aggregates at boot | Whole | The host has no routes yet to split them by, and the parts could beat its own subnet |
| A fallback for part of a route | Refused | The parts would need routes into the mesh too, which would beat the host's routes of a length between |
| A route that no file explains | Stays until all routers are in reach, if the router learns | Its file may be lost, or may not have been written before a crash |
| A disowned certificate | Its prefixes lose their discard routes too | The operator has said that they are a thief's, who could otherwise cut the host off from any address for good |

**A wrong guess.** It seemed enough to pass over our own discard route when it is the answer to a search among the host's black holes. But it hid a longer black hole that leads to a nexthop object, and an aggregate was split without need. An old test caught it. Ours are left out before the search.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `edge.md`, "While tallyd is not running":**

| when | the discard routes |
|---|---|
| `tallyd` runs | follow its routes: `routes`, what it has learned, and the parts of aggregates |
| it is stopped or killed, or `tally0` is down | stay |
| the host boots | are added before the network is up, by `tallyd-discard.service`. If the router's files are unfit for a start, it also adds those of the last run, from `discard_routes.yaml` in the state folder. Without the package, run `tallyd --discard`. An aggregate is discarded whole until `tallyd` starts |
| the state folder is lost | stay until every router is in reach, and so has shown which prefixes are left |
| the package is purged | go |
| `tallyd` starts with another `tun`, or none | stay until the next boot. To remove them: `ip route flush type unreachable proto kernel`, and the same with `-6` |

Two kinds of route to the same prefix serve without being named: a floating static route of FRR's, which it installs with the metric 20, and one that is first added after `tallyd` has stopped.
