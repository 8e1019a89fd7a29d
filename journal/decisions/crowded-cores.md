# What twenty routers on one core pay

## The problem

Harrowgate's 640 processes rest in 25 to 27 of 32 cores, and the attacks add six, so the mesh sheds. It would have to rest in about 21.
The profile is flat: no line of ours takes 0.5% of it. Whole runs differ by 5%, so [earlier work](forwarding-table.md) could not tell which small change gained.

All figures here are from 32 virtual cores of an EPYC of family 25, with no compiler profile, unless they say otherwise.

## How a small change is measured at full size

[A patch](crowded-cores-trials.patch), which applies to cd95a6b9f, gives each trial a switch. Its `bench/deal.py` deals them to the 640 routers at random, and gives each router the opposite ones in a second run on the same seed.
A regression of each router's CPU on its switches then times 18 trials in two runs of 15 s, each to 0.3%. It cannot see what one router costs another.

Percent of a router's CPU, in three such pairs. Routers without customers use 57% of all.

| change | without customers | with | |
|---|---|---|---|
| A long batch sleeps with a limit, and sets no timer | -0.9, -0.8, -0.5 | -0.8, -0.8, -0.6 | **taken** |
| Lent trains take no room in the socket's buffer, so one call sends up to 128 KiB, and not 32 | -0.4, -0.4, -1.0 | -0.1, -0.3, -0.5 | **taken** |
| Frames go through two plain loops, and not the pipeline | -0.7, -0.9, -1.3 | +0.5, +0.9, +0.4 | **taken** for batches in which no packet ends here |
| The heap has huge pages beyond its working memory | -1.0, +0.1, 0 | -2.0, -0.9, -1.2 | **taken**, for the loop's thread. The trial was mimalloc's option, for all threads |
| A link's buffer has twice the room of its last, and so is seldom moved | -0.6, +0.1, -0.2 | -0.3, +0.2, -0.1 | **taken** |
| A stage that is not armed is asked once for a batch | -1.3, -0.9, -0.9 | -0.3, -0.1, +0.4 | **taken. The lab's gain** |
| No fetching ahead of a queue's buffer | +2.1, +1.5 | +0.6, +0.4 | |
| nor of counters | +1.7, +1.0, +1.4 | +0.4, +0.9, +0.7 | |
| nor of links, as a turn begins | +1.4, +1.3, +1.8 | +0.3, +0.7, +0.3 | |

These showed nothing, with a mean within 0.3%:

- Reading 3 messages at once, or 32, in place of 8.
- Fetching ahead: the table's next entry, the pool's next buffer, each link's key, all counters that were lately used, the whole `Router` or the whole loop. Fetching for a write, or past the caches for kept packets.
- Keeping glibc off `rep movsb`.

**A wrong guess:** that a cold router mostly waits for memory. To leave out any one kind of fetching ahead costs only 1 to 2%, and more of it gains nothing. But one needless call for each packet cost 1%.

Three more changes were not timed by themselves: a sized `delete` does not ask mimalloc for the size, HighwayHash reads its key in place, and the socket shares its port only when it must.

## The scheduler

Both are **the lab's gains**, and apply from eight routers a core on.

| at rest, seed 73103, one run each | ns a packet and hop | switches a second |
|---|---|---|
| as it was | 2,475; 2,307; 2,304 | 54,000 to 59,000 |
| no address randomisation | 2,491; 2,312 | 48,000; 55,000 |
| and `SCHED_BATCH` | 2,187 | 47,000 |

A router that wakes used to interrupt another, which then went on with cold caches. Under `SCHED_BATCH` it waits for that turn's end. Only the loop's thread has that policy, so the disk's threads still go first.
`tallyd` does not choose it: a router with a core of its own gains nothing, and the package's unit forbids the call.

Equal addresses let a core's branch predictor carry over from one router to the next. That gained nothing on family 25, and 3.5% on family 26, dealt among 80 routers and swapped.

## Why a hop costs more after the attacks

Two runs, seconds 4 to 14 against 30 to 40. Both were short of CPU, the first much more.

| ns a packet and hop | first run | second |
|---|---|---|
| at rest; after the attacks | 2,475; 2,942 | 2,491; 2,595 |
| million hops a second | 12.0; 9.2 | 11.7; 11.4 |
| thousand messages a second | 364; 386 | 338; 421 |
| segments a router | 161; 235 | 156; 269 |
| more for signatures | 39 | 38 |
| for `FastReroute::look_up` | 15 | 21 |
| for summaries' fingerprints and counters | 42 | 27 |

- **Shedding is most of it, where there is any.** Turns and messages cost the same with fewer packets in them, so each hop is dearer. The first run used fewer cores after the attacks than before, and the sockets' share rose by 96 ns with only 6% more messages.
- **The mesh is another one.** Convicted hubs stay excluded, and their traffic is spread over thin links. That makes more messages and half as many segments again, and a thin segment fingerprints all its packets.
- **One state does not return to rest.** An ingress keeps each reroute until its budget is whole again, which takes 16 minutes at this dead time. While any reroute is in force, each packet walks all those of its egress. Crowded routers make false silences all the time.

## Transit on one core

Without a copy, each piece of a train is two parts for the kernel to gather. With pieces of 1,556 bytes, its copy from us took 20% of a relay's core, where its copy to us took 8% and our own two copies 5%.
So pieces under 4 KiB are copied first, as they were before [that change](vector-hashes.md#sending-without-a-copy), which had been timed only with 9,000 bytes.
That was not timed by itself: the table below has 1.32 to 1.39 at 1,400 bytes, against 1.27 to 1.41 before it, on another host of the same kind.

## Against 6ca0de75

In turn with 7edc6e660, which has all that was taken here. Neither had a compiler profile. Each run was `bench/costs.py --seconds 37`, so the scenario's limits were not judged, and it gives no time of bypass. Its loss includes the queues'.

| seed | commit | steal, s | cores: at rest; after the attacks | ns a packet and hop | excluded, s | named, s | outage, s | lost, % | packets/s |
|---|---|---|---|---|---|---|---|---|---|
| 73101 | 6ca0de75 | 5 | 30.2; 29.9 | 2,475; 2,943 | 1.20 | 2.90 | 2 | 15.0 | 16,423 |
| | 7edc6e660 | 3 | 28.2; 29.4 | 2,221; 2,389 | 0.87 | 2.20 | 2 | 6.3 | 18,561 |
| 73102 | 6ca0de75 | 3 | 28.8; 30.4 | 2,255; 2,826 | 1.43 | 3.32 | 2 | 12.0 | 17,029 |
| | 7edc6e660 | 1 | 26.0; 28.8 | 2,030; 2,299 | 0.63 | 2.23 | 2 | 4.3 | 18,901 |
| 73103 | 6ca0de75 | 8 | 29.9; 29.9 | 2,544; 2,691 | 0.73 | 2.95 | 0 | 12.1 | 16,829 |
| | 7edc6e660 | 5 | 26.3; 28.8 | 2,064; 2,331 | 1.06 | 2.49 | 1 | 6.6 | 18,394 |

**The aim of 0.55 to 0.7 is missed.** A hop at rest takes 0.90, 0.90 and 0.81 of 6ca0de75's, and after the attacks 0.81, 0.81 and 0.87.
On seed 73103, 9b14d77d3 had taken 2,304 to 2,475 ns in an earlier sitting, so these changes save about a tenth. By the tables above, half or more of that is the lab's.

| transit on one core, thousand packets/s | 6ca0de75 | 7edc6e660 | ratio | must | aim |
|---|---|---|---|---|---|
| 1,400 bytes | 594; 603; 604 | 783; 839; 823 | 1.32; 1.39; 1.36 | 1.3 | 1.7 |
| IMIX | 1,227; 1,230; 1,311 | 1,545; 1,584; 1,704 | **1.26; 1.29; 1.30** | 1.3 | 1.9 |

Those are `bench_relay` with the options of `bench/line_rate.py`, for 5 s. In the first 2 s of those, both commits still judge each packet's route, as its links are newly certified.

## What stands in the way

Of 26 cores at rest, the kernel's sockets take 6.8, waking 0.8 and the links' sessions 2.2. Hashes, encryption and signatures take about 4.7, and copying 0.9. That is 15 cores before any packet is forwarded or counted, and 0.7 would allow 21 in all.

- **Messages.** Of 400,000 a second, 37,000 are hellos and bare ACKs, 15,000 carry control messages, and 5,000 only reports. So to merge all those could save a seventh at most. The rest are one for each busy link and turn. Only routing onto fewer links, or delay, makes them fewer.
- **Fingerprints for summaries** take 2.5%, and a share that outgrows its sum wastes them. To skip those would change what counts as evidence.
- **The ends.** Routers with customers take 4.7 µs for each packet that they send and deliver, and the others 1.6 µs for a hop. The ingress and egress were not changed here.

Not built, with our estimates: reading frames in their pieces (1%), no look for repairs while all datagrams are young (0.3%), and fewer shuffles in GHASH (0.3%).
