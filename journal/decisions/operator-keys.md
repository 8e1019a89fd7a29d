# Keys made on routers, and replacing the operator's

## The problem

`tally keygen` needed every router's private key, unencrypted, for any change. A lost or leaked operator's key meant a new mesh: in a trial, customers
were cut off for 28 of 54 s, and every conviction was gone. A new edge changed 323 of 640 hosts. `keygen` took 21 s at 2,560 routers.

## Rotation

Evidence holds certificates of the old key for ever, so that key must go on counting, and yet sign nothing new. Dates and serials cannot tell, as a
thief writes those.

| option | why, or why not |
|---|---|
| trust both, certify all again, then drop the old | three rounds of all routers, a flood of every certificate, and old evidence dies in the last |
| the old key counts for known routers' keys | a thief could still give such a key other links, or f = 0, with which one witness convicts |
| **the old key counts for a list of signatures** | one file and one reload, in any order. No certificate changes, and the old key is not needed |

Only the last was built. The list costs 140 bytes for each certificate ever issued: 450 kB at 3,200 routers, so the routers' folders share one file.

- A first idea was to list digests of bodies. But the type is signed and not in the body, and one type's body can parse as another's. So the digest covers the signature too.
- Folders of release 0.1.0 have forgotten the certificates that they replaced, and routers complete a record with whichever they had. To refuse the reload
  would block a rotation after a leak, and a restart would drop the verdict. So a router keeps what its own ledger holds, and raises an alarm. The price:
  what a thief got into the ledger before the rotation stays there.
- Lapses are stored under the operator's key, to tell meshes apart. That is now the first key.

A mesh that has never rotated does the same work as before: the records of `first-drop` and `rolling-upgrade` are identical, but for CPU and memory.

## A new edge

Without `routes`, each edge's file lists all other prefixes. To take them only from the map would leave a router that has just started, or whose far edge is
down, sending customers' packets to its default route. So the list stays, and `tallyd` adds what it learns. `keygen` names no router whose list has only
grown. A prefix that goes still changes every edge.

## Speed

It looked routers up by a walk of the list, searched the map by names from every edge, parsed the file twice (four times in a folder that had keys),
signed every certificate again to see if it had changed, and synced each of 13,000 files and its folder. The fixes were not measured apart.

| 3,200 routers, 41,684 links, 1,600 prefixes, no `routes`; two cores of a busy machine | wall | CPU |
|---|---|---|
| a new folder, with those mended | 6.7 s | 5.0 s |
| and configurations written on several threads: three runs | 6.6, 3.5, 3.5 s | 4.9, 3.5, 3.5 s |
| the same again, with nothing to change | 3.2 s | 3.6 s |
| a new folder, three runs later that day | 4.7, 5.0, 3.9 s | 4.8, 5.0, 4.0 s |

Over 200 files are synced with two calls of `syncfs`, which also wait for whatever else has been written to that file system.

## Edited tests

None.
