# Which routers run which files

## The problem

A tester changed a link's cost from 10 to 90, and reloaded only one end. `tally agree` passed, and a second `tally keygen` said that nothing had changed:
it knows what it wrote, and not what was copied. A playbook that goes by its list never finishes the change.

## What is asked, and of whom

| option | why, or why not |
|---|---|
| **each router tells of its own files** | it sees settings and `operator.pub` too. A liar has no word on any other router |
| one router's store of flooded certificates | one question in place of 640, but it has no settings, it has a certificate for a dead router too, and a liar could show another's old one |
| a hash of each file on the router's disk | a file that is copied but not loaded would pass, and a playbook's comment would fail. It cannot say what differs |
| a serial for the whole mesh file | every edit would touch every router, where most touch two |

None of the losers was built. The router writes its running configuration out again, as keygen would, on another thread than the one that forwards.

The wanted files come from a rehearsal of keygen, so the rules stand once. That takes the operator's folder, without its private keys. The mesh file alone will not do: ids, serials, replaced keys,
withdrawn prefixes and datagram sizes follow from earlier runs, and to leave those out would call a router equal that is not.
Two differences for which keygen asks no reload are passed over: routes that an edge learns by itself, and the device that an edge keeps after its last prefix.

A router that is unknown makes the status 3, also where another differs, as in every other incomplete answer. Unlike `show`, one socket does not give 0: a script could take that for the whole mesh.

## Costs

Ten plain routers on loopback, with four cores of a host whose load was about 100. Median and worst of five:

| | s |
|---|---|
| `diff` as a NOC | 0.24, 0.52 |
| `diff` by ten sockets | 0.43, 0.91 |
| `show status` as a NOC, to compare | 0.36, 0.47 |
| `drain --json`; `--undo` | 0.25, 0.55; 0.22, 0.29 |
| `avoid --json`; `clear --json` | 0.18, 0.24; 0.10, 0.12 |
| `pardon --json`, once | 0.56 |

`diff` asks what `show status` does, and one more question of each router, 128 at a time. It floods nothing. An answer has 1.7 kB here. Among 640 edges with 9,000 links
a router's files make about 14 kB, so 9 MB in all, and the rehearsal took 1.0 s and 63 MB. It was not run against 640 routers. `--json` adds no question to the other commands.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `mesh-file.md`, "Which routers are behind":**

`--json` has a list of names for each of these, `unwritten` for those that still need `tally keygen`, and `routers` with up to 32 `differences` of each, besides [the usual keys](../../docs/operate/incident.md#what-an-answer-lacks).
