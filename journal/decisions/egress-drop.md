# An egress that cannot keep up drops after the audit

**The problem.** One UDP flood, and no fault, got every way to a healthy egress excluded: about 200 Mbit/s of small packets, or 1.2 Gbit/s of large ones.
A write to the TUN device runs the host's whole forwarding path, and costs several times what the mesh spends on a packet. The socket became a queue with no loss notes.
Probes waited in it, so links fell silent; and the router before it filled its window, and called that overflow on a link that was not full.

**The decision.** The egress drops the excess between the tally and the host. The packet has arrived as far as the audit goes, so nobody needs an excuse, and nobody else can cause a drop but by really overloading this host.

| the sign of overload | outcome |
|---|---|
| the turn has lasted 10 ms, as in the first trial | No verdict in four runs. Not kept (argued): a process that is kept off its core for 10 ms would drop what it could have delivered, and so would one TCP flow whose window takes that long to read |
| how full the socket is | Not built: the same bytes are 8 ms of large packets and 135 ms of small ones |
| the last datagram waited 20 ms, for 40 ms on end; asked at each read | **Failed** its test. Behind a long firewall one read holds enough packets for the link to fall silent |
| **the same, asked again at every 32nd packet** | Holds. A turn that has delivered for 20 ms also ends, so that receipts leave |

The kernel stamps the datagram, and is asked only after a read that has not emptied the socket. A router that keeps up pays one reading of the clock for 32 packets.

**Thin flows are spared.** While it is late the egress counts packets by flow, and drops those of flows with over half of the mean. If that has not helped after 120 ms it drops all, since a flood can be made of thin flows.

Four real routers on three shared cores, links certified for 10 Gbit/s, 30 s, with a flow of 200 packets/s beside a flood of 200 flows. One run each, with the sign asked at every 32nd packet:

| flood | before | now | the thin flow lost, before; now |
|---|---|---|---|
| 120,000 packets/s of 1,300 bytes | both ways `lossy` within 20 s | no failure, no verdict | 14 to 27%; 0.4% |
| 155,000 of 18 bytes | links silent, and `unstable` | no failure, no verdict | gaps of over 1 s; none |

One TCP flow over four routers, `scripts/bench tcp` on eight cores, in turn with d0ea2076: 3,824, 3,715 and 3,675 Mbit/s, against 3,682, 3,745 and 3,749.

**What is left.** The ingress's tallies count these packets as arrived. It has since been [told how many they were](../bugs/fixed/egress-drop-unreported.md). A router that cannot even read and audit what arrives is still [short of CPU](../bugs/open/collapse-at-640.md).

## A second reader

The change edited no test. Real routers on three cores showed two cases in which it dropped what the release before delivered. Each has its own rule now.

| case | the release before | with the drop | now | rule |
|---|---|---|---|---|
| 40,000 packets/s, and five pauses of 0.1 to 0.2 s: packets lost | 0, 0 | 19,897 and 16,412 | 0 | The 40 ms begin again whenever the wait has shrunk by 5 ms with nothing dropped |
| Transit overloads the router, and 50 packets/s are for its host: share of those lost | 14%, with its links failing | 70%, with a gap of 2.4 s | 0 and 3%, of which the egress dropped none | The host can always have a tenth of the time |

The first guess, that what came during a pause is read within 40 ms, holds only for light traffic. For the second rule a write first counted at its full time, and 17 to 25% were still lost: one preemption in a write used up 120 ms. So a write counts for 1 ms at most.

With the host's tenth, floods of 18 and 1,300 bytes still gave no verdict and failed no link, and a thin flow beside 200 heavy ones lost nothing. One of 200 packets/s beside 1,000 flows of 40 is a heavy one, and lost 84%.
TCP is unharmed, with no packet dropped here. In two alternate runs one flow carried 2.3 and 2.3 Gbit/s before the drop, and 2.3 and 2.4 with it; 32 flows carried 2.6 and 2.7, and 2.6 and 2.8.

## On a busy machine

`test_flooded_egress.py` failed in about one run of four when the machine was busy: the egress's link "fell silent". Its events showed turns of one to three seconds. There were two causes.

1. A turn ended, and answers to probes left, only after 256 deliveries, and the clock was read at every 32nd. An egress that drops nearly everything takes seconds to deliver so many.
   Now each write to the device is timed. A turn ends once the host has had 20 ms of it, and a long read sends what waits every 20 ms. Neither depends on how many packets a datagram holds.
   To end a turn by the clock alone was not built: a router that was only kept off its core would judge its neighbours with their answers unread.
2. The host's tenth was of the clock's time. A router that gets a tenth of a core then gives the host all of it. It is now a tenth of the time that the thread runs, which is asked only while it drops.

Runs that failed, all on the same two cores:

| load | before | with 1 | with 1 and 2 |
|---|---|---|---|
| three such tests at once, and four busy loops | 9 of 9 | 0 of 9 | 0 of 9, with trains |
| the same, with datagrams of 65,000 bytes and turns of 20 ms | not run | not run | 0 of 6 |
| four tests, and eight busy loops | not run | 20 of 20 | 0 of 8; with trains 1 of 4, in which no link failed, but the thin flow lost over a tenth |

The price is two readings of the clock for each system call that writes to the device. It was not measured.

## Edited tests

For the host's tenth, the fixture of `AnEgressDrop` reports the time of each write. `BeginsWithinOneReadIfTheHostIsSlow` demanded that the next packet be dropped, and now demands 7 of the next 10, as the host has a burst of 2 ms.

**A second reader** of these edits, by reading only. The fixture changes no assertion, and hides nothing: the heavy flow uses up the host's tenth first, so the thin one is still spared only for being thin.
`BeginsWithinOneRead…` is **less strict**, by the burst that the new rule allows. It still fails if the drop does not begin within the read. By the bucket's figures two packets pass and eight are dropped, so it allows one more than it need.
