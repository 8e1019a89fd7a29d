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

- **Shedding itself is most of it.** Turns and messages cost the same with fewer packets in them, so each hop is dearer. The first run used fewer cores after the attacks than before, and the kernel's share rose by 96 ns with no more work.
- **The mesh is another one.** Convicted hubs stay excluded, and their traffic is spread over thin links. That makes more messages and half as many segments again, and a thin segment fingerprints all its packets.
- **One state does not return to rest.** An ingress keeps each reroute until its budget is whole again, which takes 16 minutes at this dead time. While any reroute is in force, each packet walks all those of its egress. Crowded routers make false silences all the time.

## Transit on one core

Without a copy, each piece of a train is two parts for the kernel to gather. With pieces of 1,556 bytes, its copy from us took 20% of a relay's core, where its copy to us took 8% and our own two copies 5%.
So pieces under 4 KiB are copied first, as they were before [that change](vector-hashes.md#sending-without-a-copy), which had been timed only with 9,000 bytes.
