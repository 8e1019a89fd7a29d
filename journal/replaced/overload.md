# When the processors fall behind

Two of three Harrowgate runs had collapsed on one machine: 18,000 false link failures, 1,500 `lossy` verdicts, a disputed
epoch. The same happens to 128 routers on 6 cores at 28,000 packets/s, in 15 s, so it is no regression and needs no
large machine. The votes on overload that came of it have since been [replaced](../decisions/penalty.md#a-shortage-of-cpu).

## The loops

1. A processor that is behind is a queue without loss notes. Packets in it look held up and traces look unanswered, so
   sound links become `lossy`. Every router verifies and stores each verdict, recomputes its set, and searches again.
2. A router that waits for its core looks dead. Each failure is two advertisements that every router verifies.
3. A clock sample that waited in the socket says that the neighbour's clock is behind. Routers stepped their clocks and
   closed all their links: half of the failures in the small run.
4. With the lab's dead time of 800 ms, repair gave up first, after 600 ms, so a stall read as a bad wire.

At 640 routers the first two need no traffic: once begun, they kept 32 cores busy while nothing was forwarded.

## What was tried

One run each. The small mesh shared its machine with compilers, so its rows are rough.

| | 128 routers, 6 cores, 60,000 packets/s offered | Harrowgate, 32 cores |
|---|---|---|
| nothing | collapsed already at 28,000, with 417 `lossy` verdicts | |
| ingresses shed load when their polls lag | no collapse; 65 verdicts | |
| and loops 3 and 4 mended (`aab9c91`) | 4 and 183 verdicts, by the niceness | at 30,000: collapsed, twice; 879 and 1,877 verdicts |
| **and slowness is held against nobody while more than `f` lag** (`06f3b3d`) | 0 verdicts, 0 failures | at 40,000: 0 and 0, but an attacker was never named |
| and only a router's own evidence begins an examination (`b17cf2e`) | | at 40,000: named in 5.2 s |

**Our wrong guess** was that shedding would do. It takes a second to act, only ingresses can do it, and the reactions
that begin in that second cost more than the traffic did.

Shedding first began at a lag of 30 ms, as patience does. But longer turns are cheaper for each packet, so a machine
that is nearly full finds its own balance if it is let; shedding now begins at 45 ms. The two were never compared on
equal machines.

## Why it takes more than f

A router that lags could simply stop judging. But those behind it would then take it for an accomplice, and call its
link `lossy`. It could be believed when it says that it is busy, or make its neighbours drop for it, and that would be
a free excuse. More than `f` cannot all be lying. These two were argued, not built.

## The price

- While the mesh is overloaded, an attacker that only makes excuses earns no verdict, and a crash takes four dead times
  to notice. An attacker that can saturate the processors of more than `f` routers can bring that about.
- One router that cannot keep up, among others that can, still gets `lossy` links. That happened to Harrowgate's busiest
  edge router, until the lab gave it a larger share of the machine.
- Agreement still rests on a bound, now 10 s more, for news to cross the mesh.

`tests/sim/overload_test.cc` starves every simulated router by pauses. With the lag never noticed, it fails with link
failures and `lossy` verdicts.
