# Whose prefix it is

## The problem

A router took each certificate in its map at its word, and knew nothing of those that it lacked. So packets reached routers that the mesh file does not give them to, with no attacker:
[an aggregate took a gateway](../bugs/fixed/aggregate-takes-a-gateway.md), [an old owner kept a prefix](../bugs/fixed/old-owner-keeps-a-prefix.md), and [a backup won one back](../bugs/fixed/replace-from-a-backup-moves-a-prefix.md).

Only the operator knows the truth, and the router that must lose is the one that will not, or cannot, show it. So the truth goes into the certificate of the router that would else get, or miss, the packets.

## A gateway

| rule | its owner has crashed | and is pardoned | and all have restarted |
|---|---|---|---|
| the longest prefix with an owner in reach | leaks | leaks | leaks |
| only the longest, unless its owner is removed or its key dead | holds | would leak | would leak |
| only the longest | holds | holds | would leak |
| **and an aggregate names the prefixes within it** | holds | holds | holds |

The first and last rows are the cases of `test_prefix_owners.py`. Of the second, only the crash was run. The rest is argued from the code.
The last column is no rare case: it is any restart of the whole mesh, until the owner is up. To refuse every gateway while some certificate is missing would need no field, but one dead transit router would then stop all BGP's routes.

The exception for a removed owner was not needed, as a withdrawal does its job.

## A move

| design | fault |
|---|---|
| the higher serial wins | a prefix cannot have two owners, and a new key from a backup has the highest |
| each prefix has a date in its owners' certificates, and the latest wins | a longer prefix of the old owner still beats an aggregate. When one of three owners leaves, the other two are out of step until both have reloaded. A restored folder issues the true owner a certificate without the date |
| **a withdrawal names the router, the prefixes and a serial** | it takes room: see below |

Only the last was built. A withdrawal is compared only with the serials of the router that it names. So it needs no common clock, owners that stay are not touched, and a prefix that moves back is simply in a later certificate.
`keygen --replace` asks no mesh file, so its certificate keeps the serial of the terms that it copied.

A withdrawal goes to the owners of the longest prefix that holds the lost one, and to any router that gains a part of it. The old owner's new certificate has it too, which is the folder's memory while the prefix is nobody's. So the folder has no new file, and older ones open as they are.
Routers that already had a part of it do not get it, or to remove one aggregate would change every certificate within it.

**The old owner reloads first.** A tester found that an edge which had only learned the prefix then dropped its route, and sent by the host's default route until the new owner had reloaded.
A withdrawal does not show whether the prefix is still in the mesh. To keep every withdrawn prefix routed would cut hosts off for good from one that has left it. So the old owner's certificate names the prefixes that took its place, and learning edges route those too.
It changes again when they do.

## What it costs

A withdrawal takes about 15 bytes, and each prefix its text and 2. They stay, since an old certificate never expires. If they do not all fit into 128 KiB, the oldest are left out, the prefixes within an aggregate before those, and `keygen` warns.
A gateway within an aggregate that has others' prefixes in it costs one more lookup. Neither that nor the time of `keygen` was measured.

A prefix that went to nobody stayed with an owner that did not reload, and so did one whose new owner no running router knew. So [the old owner's neighbours bear the withdrawal too](../bugs/fixed/prefix-kept.md).

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `mesh-file.md`, "Whose prefix it is":**

A destination whose owner is out of reach falls to the next shorter prefix. A route's gateway does not: its packets are dropped. So that this holds where nobody has the owner's certificate, that of an aggregate names the other routers' prefixes within it, and changes with them.

When a router loses a prefix, the certificates of those that get its packets say so. Once one of them has reloaded, the old owner's claim counts nowhere, even if it keeps its old certificate or gets a new key from a backup.
If the old owner reloads first, its certificate names the `successors`, so that edges which have only learned the prefix go on routing it into the mesh.
`tally keygen` warns if a certificate has no room for all that.

**From `mesh-file.md`, "Changes":**

| to | do |
|---|---|
| take a prefix from a router | Remove it there, and reload the routers that `tally keygen` names. After its last prefix, the TUN device stays until the next restart; a first prefix needs a restart. If no other router's prefix overlaps it, a router that you no longer trust could keep it, with its old certificate: [replace its key](../../docs/operate/incident.md#a-key-that-may-have-leaked). The other edges route the prefix into the mesh until that router is back with its new key, or is [retired](../../docs/install/mesh-file.md#removing-a-router) |

**From `policy.md`, "Egress and primary route":**

If the host's route for a destination has next hops in the mesh, the ingress looks those up, and otherwise the destination itself. For a destination, the longest certified prefix with an owner in reach wins. A next hop has only its longest prefix, which must not be a default route, nor an aggregate whose `more_specifics` hold it. If that owner is out of reach, only another next hop can take the packet.
A prefix does not count if any certificate has a `Withdrawal` of it from that router, with a higher serial than the router's terms have.
Of several owners the nearest wins, and then the lowest id. One that is drained or excluded comes last.

Routers refuse a link until they have its certificates. So routes avoid a link that has just been added, unless it is the only way. That lasts 3 s, and the time that those certificates need to cross the map.
