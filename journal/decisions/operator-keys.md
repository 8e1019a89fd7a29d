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

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `keys.md`, "Replacing the operator's key":**

If the whole folder is lost, make a new one with a router's `operator.pub`, and at least one `routers/NAME/router.cert`. Before the next `tally keygen`, copy in every router's: it refuses to make a new router of one that other certificates link to.

1. Run `tally key rotate --keys mesh`, with a `--socket` for each of `f` + 1 running routers, or from [a NOC](../../docs/operate/monitoring.md#a-noc-without-ssh) with `--mesh`. The new key gets a passphrase if the old one had one or is lost; `--passphrase` and `--no-passphrase` overrule that.
   If the old key is at hand it signs its retirement, for which it needs its passphrase. That is asked last. A wrong one at the terminal changes nothing; leave it empty if it is lost. Without the key, or with a wrong passphrase in a file, the command says so and goes on.

   Until then the folder signs nothing. `tally pardon`, `avoid` and `clear` make that check themselves if they have routers to ask.

If a router will not be back in time, or after a theft there is no time to wait, `tally key confirm --despite-partition` lets the folder sign at once. So does that flag on `tally pardon`.

A router stores the file, so an older `operator.pub` does not bring the old key back: it refuses that at a reload, and raises an alarm at a start.

With that flag, fewer than `f` + 1 will do, if they are all that run and half of the mesh.

**From `keys.md`, "After a backup or a theft":**

Certificates that you have copied into the folder are listed too. Before you disown one, put back the backup's file.
To adopt a pardon, `rotate` must ask every router, as any may be the last to hold the evidence that it ended. Or add `--despite-partition`, and give your evidence files to `--keep`. It also stops if the pardon is a convict's and no router still has the evidence: give the file to `--keep`.

A disowned order ends at the reload, and one of yours that it had replaced is back. For the rest, reload all routers, and then drain and restart each; one that needs it raises an alarm. Give a router that runs with a forged certificate its own files again.
A restart undoes forged pardons and a forged `max_compromised`, so the convictions and lapses that they ended are back. A conviction whose evidence has a forged certificate is [`lapsed`](../../docs/operate/incident.md#a-conviction-has-lapsed). It comes back by itself once that router runs with a true certificate for the same key.
From its reload until its restart, a router that holds a disowned pardon, conviction or `max_compromised` seals nothing. Until the last has restarted, a restarted one may be `catching_up`, so wait only for its links.

**From `keys.md`, "With no router in reach":**

If the list lacks something that a router holds, that router names it in an alarm, and keeps what its own ledger has. It passes evidence on with later certificates for the same keys, if those are listed. An order that it lacks does not count meanwhile. Mend the list, and hand out `operator.pub` again. This needs no private key:
