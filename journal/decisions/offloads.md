# One TCP flow, and the ping beside it

## The problem

Across four routers, one TCP flow got 0.43 of what the kernel forwards with its offloads off, and a ping beside it took 30 ms.
Every packet crossed the kernel's stack by itself, twice at each router. `scripts/bench tcp` measures it;
[the latest figures](../runs/earlier-results/tcp.md) are beside the kernel, fastd and wireguard-go.

## Speed

Eight quiet cores, 5 s each, with auditing and encryption on. The kernel with its offloads off gave 1,873 Mbit/s in the same run.

| | Mbit/s | four routers' CPU, ns a byte |
|---|---|---|
| a system call for each packet of the TUN device, and `sendmmsg` (`offloads: false`) | 947 | 26.9 |
| **TCP segmented and joined in `tallyd`, and UDP GSO and GRO** | 3,536 | 6.6 |
| the same, where every cable cuts up what it is given | 1,374 | 15.8 |

The mesh still carries, counts and audits ordinary packets. The egress joins only segments that the kernel would cut into the
same bytes again, and only after checking their checksums, so it cannot launder a damaged one.

After that the profile is flat. In transit the kernel takes 36%, the link's tags and the fingerprint 19%, and no function of ours
over 5%. The ingress is the bottleneck.

The routers were only 50 to 70% busy on a loaded machine, and we guessed that the window moved through them as one lump, since a turn
reads until the socket is empty before it sends. The guess was wrong. These were switches in a trial build, two runs each:

| | Mbit/s | where cables cut up |
|---|---|---|
| **as it is** | 3,438 and 3,996 | 1,353 and 1,407 |
| send after every read of 8 trains | 3,816 and 3,969 | 1,235 and 1,203 |
| send after every read of 2 | 3,650 and 3,997 | 1,012 and 1,057 |
| 96 packets from the TUN device in a turn, not 256 | 4,079 and 3,639 | 1,373 and 1,378 |

The lab runs without offloads, so that a capture on loopback shows single datagrams.

## Delay without a certified capacity

TCP fills whatever queue is before its bottleneck, until it loses a packet. Without a capacity that queue is the kernel's: the TUN
device's if the processor is the limit, or the outgoing device's. And link repair mends the overflow of the second, so TCP never learns.
fastd has neither trouble, because its small socket buffer overflows and nothing repairs that.

Someone has to drop a packet, and the question is who may.

| option | verdict |
|---|---|
| A small socket buffer, as in fastd | repair sends the datagram again, and its count makes the link `lossy` |
| A transit router drops when its kernel's queue stands | with no capacity, the far end cannot vouch for it: a free excuse |
| The egress or the ingress drops when a route's delay grows | any router on the route could then turn 5 ms of delay into loss, unseen |
| **The ingress drops, before it stamps, on its own kernel's word** | built: CoDel on two signs that no one else can forge |

The others were only argued. One sign is that the TUN device has not been emptied for 50 ms. The other is the time that a sampled datagram waits
before the driver takes it, which tells the links apart although they share a socket. A packet that allows ECN is marked instead.

| median ping beside one CUBIC flow, ms | bb59a2c | now |
|---|---|---|
| the processor is the limit | 26 | 3.8 |
| every link is 100 Mbit/s with a queue of 100 ms | 77 | 4.3 |
| only a link in the middle is | 77 | **110** |

The last row is a miss, and follows from the rule that no excuse is free. The router before that link raises an alarm, with the rate
to certify. It is worse than before because links now keep order, so TCP no longer takes repairs for loss and goes on pushing. At first it was
174 ms, at 65 Mbit/s, with as many repairs as packets: after the third try a datagram was repeated eight times a round trip, into the queue that had dropped it. Now a
repeat waits as long as the queue seems to be, which halved the repairs and gives 83 Mbit/s (bb59a2c: 88). Sixteen flows are held less well than one: a median of 8 to 10 ms, and on the slow links a 95th percentile of 59.

## Naming a bad underlay

A smaller MTU shows in two ways. If the kernel knows it, datagrams are fragmented, and `IP_MTU` says why. If something drops them in
silence, hellos still pass and the link looks like a bad wire, so `tallyd` probes with its full size, and on failure searches for the limit. A link is called
slow after five seconds in which it queues or needs repair below nine tenths of its capacity. All these only raise alarms.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `hosts.md`, "Offloads and checksums":**

A router hands the kernel many datagrams as one (UDP GSO), and takes them so (GRO). Some kernels, cards and filters lose such batches.
If a link needs repairs, the sender [tries a batch against single datagrams](../../docs/reference/policy.md#link-failure). If only those arrive, it sends singly on that link within about two round trips, and so that the neighbour's host cannot join them.
That takes more CPU at both ends. After about 10 s it raises an alarm and the fault `offload`. Batches return by themselves about 20 s after a repair.
The trial has two datagrams, so a host that loses only longer batches, or only some, looks like a bad wire. Try `offloads: false` there.

A datagram with a bad UDP checksum counts against its wire, as a lost one does. `tally show drops` has it under `udp_receive_error`, with what IPsec or a cgroup's filter refuses.
Before Linux 5.11, and in a burst on a socket that is [held small](../../docs/install/hosts.md#containers), it passes for `udp_receive_overflow`, and [excuses the wires](../../docs/reference/limits.md#every-credit-and-excuse) for two seconds.
