# The lab

## Decisions

**One machine is a lab with one host.** `run` is a host's share and a merge, so every run exercises the code that
several machines need.

**A loopback address for each lab, not free ports.** A port that is free when chosen is free again whenever its router
is dead, and another lab may take it. A random 127.x.y.z needs no root and no bookkeeping.

**Wires are emulated by the receiver.** Held by the sender, datagrams in flight would die with it and freeze with it.

**Hosts report facts and never give orders.** Only the host where a stream enters knows its route, so it resolves that
stream's selectors and the others adopt the result, or after a second go by the last route that they heard. Cues set how
each router should be, and a loop makes it so: a host rejoins by playing all past cues before it starts anything.

**One clock for the records.** Correcting each host's times when merging would fail when a wall clock jumps. Hosts ask
for the lab's time once and go on by their monotonic clocks. The test skews them by -0.3 s, +0.2 s and an hour.
(libfaketime stopped a router with a positive offset from ever answering, so the test has its own ten lines.)

## A transit router's crash

`scripts/bench crash`: GEANT at 20,000 packets/s, 20 crashes 5 s apart, the longest silence at a stream's receiver.
The machine was shared with compilers and simulators throughout; its load average is given for 32 cores.

| links | load | median | slowest | false link failures |
|---|---|---|---|---|
| sized to congest | 35 | 324 ms | **754 ms** | 0 |
| ample; all routers in one session | 90 | collapsed | **53 s** | **525** |
| ample; a session for each router | 80 to 90 | 311 ms | **737 ms** | **52** |
| ample, with later changes to the core | about 90 | 303 ms | 349 ms | 0 |
| sized to congest, the same | about 90 | 377 ms | **737 ms** | 0 |

Neighbours notice a crash after 260 to 320 ms. Three of the first row's crashes took over 0.5 s, two of them the hub's.
Its traffic then overfills the detours, whose queues each add up to 120 ms. With ample links the target is met; with
links sized to congest it is not. Mending that would take queues that serve ongoing flows first, not just admit them:
[that has since been done](../replaced/full-links.md).

The collapse was the scheduler's. Linux shares the CPU between sessions first, so 40 routers together weighed as much as
one compiler job, and waited for longer than their dead time. Each false failure lengthened a hold-down, up to a minute.
With a session each, the slowest outage fell in the same second as a burst of false failures, and the other 19 were at
most 350 ms. **A machine with two or three times more work than cores can still cause false link failures.**
