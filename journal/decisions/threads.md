# Threads

A router was one thread, and carried 3 to 5 Gbit/s of TCP on any machine. The aims were 30 Gbit/s in transit, and twice wireguard-go's rate for one flow.
**Every target for speed [is missed](../runs/earlier-results/line-rate.md):** three threads carry 19.5 Gbit/s, which is 2.0 times one.

All timings here are from virtual cores of a machine that others kept full, at a load of 40 to 110 on 32. Most pairs of those cores were 220 ns apart, and some 55.

## The design

[ARCHITECTURE.md](../../ARCHITECTURE.md#several-threads) describes it. These options were argued, and not built:

| option | why not |
|---|---|
| a lock round the router, with threads that run freely | every command, reload and timer would need the lock, and a poll could send a marker past packets that are stamped and not yet queued. With shifts the loop is alone whenever it does anything else. They fill 95 to 99% of a busy router's time |
| a thread for each step | every byte would cross between cores |
| a second pass through the router to number a train after it is hashed | a second wait for each batch. Only the checksum has to come back, and receipts now add checksums up when they come, so it can come late |
| a copy of all keys for each thread | a walk of every link and ingress. A thread now learns a key when the router has had to use it |
| several outlets to the socket and the TUN device | the one outlet is as fast as the router's own turn. It keeps the firewall's gate, the egress's dropping and the sampling of the kernel's queue as they were |

The ingress does pass twice, since the nonce is the stamp, and the log needs the ciphertext.

**Why blame stays sound.** The router sees one sequence of calls. A receipt is made after the log entry, and leaves later still. A thread computes only pure functions, and its result counts only for the very bytes and key in hand.
The tags are unchanged. A train that is read whole skips its tickets, which only guard the joiner's memory: its tail authenticates its number, shape and digest as before.

**How many threads.** The crew's CPU time less its spinning is its work. Over 0.9 of a core, and 0.7 more for each helper, calls in another, and under 0.7 for each helper lets one go.
So a router that shares its cores, or whose threads mostly wait for each other, gets no more. One with `batch_ms` does not even measure.

## What each change gains

| | before | after |
|---|---|---|
| transit on one thread, thousand packets/s of 1,400 bytes, in turn: whole trains alone | 769; 1,010 | 1,065; 951 |
| the same with a cheaper packet log and route filter, which were not run apart | 648; 634; 634 | 749; 814; 815 |
| two threads in place of one, in the first of those runs | 1,065; 951 | 1,334; 1,312 |
| ns in the router for a transit packet: lending a train's content in place of copying it | 380 to 490 | 305 to 310 |
| the same at an ingress: that, and two more copies saved | 660 to 820 | 540 to 625 |
| checksums in vectors: their share of an ingress; of an egress | 4.1%; 4.9% | 2.8%; 3.6% |
| one TCP flow over two routers, Gbit/s: all changes, default settings | 4.4 (3.9 to 4.8) | 6.0 (4.4 to 7.2) |
| the same with `threads: 1`, which shows no gain | | 3.8 (3.8 to 5.3) |
| sixteen flows, default settings | 2.6 (2.6 to 4.3) | 8.7 (6.8 to 9.2) |
| a ping beside those, median ms | 5.0 | 9.4 |

No gain: sending before the timers run (an idle round trip of 650 µs against 630, where it had been 624). Waiting by `sched_yield` was tried first, and dropped by argument: any other program then keeps the core for a whole slice.
What whole trains cost or save in Harrowgate was not measured apart.

## The roofline

For a packet of 1,400 bytes in transit, in ns:

| | floor | measured, one thread |
|---|---|---|
| the kernel: two copies, and calls that 44 packets share | 330 | 380 |
| GHASH for the tag in, the log and the tag out, at 63 each | 190 | 210 |
| copies: join, queue, cut | 22 | 70 |
| the core, tickets and the loop | | 290 |
| all | 540 | 950 |

The bare relay takes 418, so the floor allows a ratio of 0.77, and 0.55 needs the core to take 100. No function of it has over 2%.
With threads, the router's turn and the socket's each take about 305, so 37 Gbit/s is the ceiling. At an ingress with TCP, 47% of the time is the kernel's, much of it the sender's own stack, which each acknowledgement runs.
At an egress, 17 to 20% goes on waking the receiver.

intel-ipsec-mb writes one global word in every call. Encrypting and hashing a packet took 184 ns on one thread, 230 on two and 340 on three. Hashing alone hardly suffers.

## Bundles

[A trial](threads-bundles.patch) seals one turn's packets for a route as one, whoever's they are. Three rounds in turn:

| | without | bundles of 1,400 bytes | of 8,900 |
|---|---|---|---|
| transit, IMIX of 200 customers to 20 egresses, thousand packets/s | 1,152; 1,142; 1,729 | 1,696; 1,672; 829 | 2,118; 2,067; 2,071 |
| transit, 1,400 bytes (the bare relay: 2,012; 2,205; 1,973) | 826; 748; 751 | | 971; 997; 952 |
| one flow, three routers, one thread, Gbit/s (the bare relay: 7.9) | 3.4 | | 4.0 |
| one flow, two routers, two threads | 5.9 | | 7.0 |

So they gain a fifth to four fifths, and would reach no target: the mix comes to 0.26 of the bare relay. **They are not kept.** The trial lays a whole bundle to its first customer, so each customer's loss, victims and ranks would be wrong.
The test bed's attackers cannot strike inside one. And copies would have to be bundles too, or a router that harms only large packets would escape cross-examination.

## Checked

- ThreadSanitizer was silent with TCP both ways during reloads, in floods, and with an attacker at the full rate.
- `promise-check --threads 3`, once: rows 6, 7, 8 and 26 broke as before, with 6, 4, 18 and 2 cases. Row 54 broke for a metric of circuits, which has since been mended. Its load is light, so that tried the crew's steps more than their overlap.

## What we got wrong

- A train that the host sealed took its tail to be empty when it made room for the receipt. With many gaps the tail outgrew a piece, and the kernel cut it in two. Only a flood showed it. A test now compares such trains with the router's own, byte for byte.
- The benchmark's sources and sinks answered no size probes, so its relay could fall back to small datagrams.
- We had guessed that only an egress can be flooded: see [back-pressure](backpressure.md).

## Edited tests

| test | before | now |
|---|---|---|
| `trains_test.cc`, `two_ends.h` | held `Railway`; ends sealed their own trains | `Railway` is in `railway.h`, and an end can leave trains to its host if asked. No test or demand has changed |
| `plain_mesh.py`, `promises/mesh.py` | | can force threads on. Nothing changes unless that is asked for |
| `promises/shim.c` | knew the last read's memory | knows each thread's. Both attackers of `stale` strike and are convicted with three threads |
| the sanitizers' lab in `scripts/gate/job` | ran without `tsan-suppressions.txt` | runs with it, as the C++ tests do. Its one line is for yaml-cpp. Any other report still fails the job |

**A second reader** finds these as strict, but that the sanitizers' lab now overlooks a race in that one function of yaml-cpp.
The reader also followed a batch through the threads. A link's tags, digests, tickets and checksums are the same functions of the same bytes and keys as before. Counters and nonces are drawn inside the router, and a result from outside it is taken only for the same bytes and key.
