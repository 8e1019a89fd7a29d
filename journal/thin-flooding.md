# Feeds and offers, appended admissions, and the roster

## The problem

Each item of news crossed nearly every link both ways, and a router of Harrowgate has 28. With 640 routers that showed in three places:

- When three sites died and came back, advertisements were 21 of the 46 kB/s of control that a router sent.
- Attestations took 3.1 kB/s at all times.
- Under load some 300 routers say that they are `congested`. By arithmetic that is 10 kB/s over 75 s, and every router wrote all of them to its disk again each second.

## The options

| option | |
|---|---|
| flood on a tree | Not built. A liar in the tree cuts off all that is behind it |
| compare a digest of the whole state on each link | Not built. While news is spreading, the digests always differ |
| send on a few feeds, and offer on all other links | Chosen. A liar can only delay news |
| the same for records, and for bad news outside a storm | Not built. Liars could then slow exclusion and failover |

[The protocol](../docs/protocol.md#flooding) has the rules. An earlier experiment had one mechanism for advertisements and another for admissions.
Here `link/offers` serves both. It also takes a session's inventory as an offer, and the link waits for what that lists.
Otherwise 16 routers that return together, and feed each other, could call themselves caught up with an empty map.

## What each change gains

One run of each. The simulated figures are for a router and second, in `site-lost` with all 640 routers, at 100 packets/s and with no full links, for 45 s.
The sites were dark for 12 s.

| | before | with feeds |
|---|---|---|
| advertisements and their offers: messages; bytes | 209; 20,879 | 34; 4,242 |
| attestations and requests for them: messages; bytes | 13.3; 3,074 | 1.7; 332 |
| datagrams of the control stream | 49 | 28 |
| bypassed; excluded; named, s | 0.2; 0.50; 1.04 | 0.2; 0.48; 1.04 |
| lost | 2.5% | 2.3% |

- **Admissions**, in 128 routers of `harrowgate` at full load: 910 bytes/s for 46 authors became 323 for 40. Other changes lay between those runs.
  As 640 processes they now take 2.5 to 2.8 kB/s, offers included.
- **Appending.** A write holds what has changed, and the whole is written again when the appended entries would cost as much to read.
  So a write costs about twice its changes plus 8 admissions, whatever the mesh's size. That is arithmetic, and was not timed.
- **The roster** spares each router one fetch and one signature check for every other router. It was not measured by itself.
  Together with feeds, a cold start of 160 processes on three busy cores, and 6 s after it, sent 40 MB in place of 142. It converged in 8.9 s in place of 10.5, which is within the noise.
  `tally keygen` writes it from 100 routers on, as one file with a hard link in each router's folder. Copies would be 8 GB at 3,200 routers.

## What it costs

- A router whose feeders all lie or are dead gets an advertisement up to 0.8 s late, and an admission up to 4 s. In a storm that includes bad news.
  With seven of eight neighbours withholding, a cold start still converged within 2 s on eight seeds.
- The last offers of a cold start leave after routing has converged: 28 kB for each of 128 routers.
- At first a neighbour could offer 65,535 items, and each turn walked them all. The bound is now 8,192, so a mesh of over 8,192 routers needs it raised.

## Edited tests

`tests/sim/planted/free-outages.patch` has another line of context, and plants the same bug. No other test was edited.

**A second reader** compared the two patches: the line that is planted is the same. The simulator's shared signature check compares key, message and signature in full, so it passes nothing that a router would refuse.
