# Memory that is set aside at the start

## The problem

On a virtual machine the first touch of a page can cost more than the work done in it. In a run of Harrowgate as 640 processes every router
began with 23 to 33 MB and grew while it ran, much of that during the attacks.

| router | its links together, Mbit/s | MB at the start; before the attacks; at the end |
|---|---|---|
| yvr-c3, the smallest | 54 | 25; 25; 27 |
| chi-c7 | 445 | 33; 55; 86 |
| slc-c0 | 781 | 26; 102; 133 |
| slc-e4, the largest | 689 | 26; 168; 183 |

## The decision

Over all routers the final size was about 27 MB and one byte for each 7 bit/s of certified capacity. So before it starts its router, the daemon touches
14 MB of heap and that much more, up to 128 MB, asks for it in huge pages, and frees it. mimalloc, told to give nothing back, then hands it out again.
A setting was considered and left out: the certificate already has the figure, and the lab then runs what users get.

Only `tallyd` and `tallyd-lab` use mimalloc, and not under sanitizers.

## What it gains

On a cut of 80 routers at rest, ten were sampled over 15 s. They grew by 1 to 32 MB before, and by 1 to 7 MB now. They start with 42 to 78 MB, in place of about 21.

| cores of 640 processes, at rest; after the attacks | glibc | now |
|---|---|---|
| new pages | 0.58; 0.21 | 0.12; 0.05 |
| the allocator | 1.05; 1.81 | 1.56; 2.03 |

These are the two runs of [packet-path](packet-path.md#what-it-gains), which differ in more than the allocator: the one with glibc had later work on the queues.
So mimalloc's own gain, 3% in an earlier experiment, is **not confirmed**. Huge pages held 63 to 85% of four routers' heaps, and were not timed by themselves.

It is no limit, and a router that falls behind can still outgrow it. What it then takes comes in small pages, and is kept.

## Edited tests

`test_asking_does_no_harm.py` counts allocations with a preloaded `malloc`, which passed them on to glibc's. It now passes them to mimalloc's, and
also counts `operator new`, which in mimalloc does not call `malloc`. The limits are the same, and each count must still be above zero.

**A second reader,** by reading only: as strict. It counts what it counted before, since `operator new` used to call `malloc`.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `hosts.md`, "Memory":**

As it starts, `tallyd` sets aside 14 MB, and about 1 MB more for each 7 Mbit/s of its links' certified capacities, up to 128 MB in all. So a surge or an attack seldom
has to wait for new pages. It takes more if it needs more, and keeps what it has freed for later use. It asks for huge pages for that memory and for its code, and works without them.
