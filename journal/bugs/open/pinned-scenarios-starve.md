# pinned-scenarios-starve: pinned scenarios that had held began to fail "traffic keeps flowing"

**State:** partly fixed; the rest was tried and failed. What is left is [starving-streams](starving-streams.md).

**How it showed.** Once summaries had grown by two fields, `seed-9000016` and `seed-7034899` each had a stream out for 6 s. Later changes moved
`seed-1884852101` and `seed-3959950018` back and forth in the same way.

**Cause.** The summaries only changed the dice. There are two causes.

- `seed-9000016` kept its stream off the only roomy way, because [the egress's pause was held against the router before it](../fixed/neighbours-pause-is-a-relapse.md).
- In `seed-7034899` the hub is an attacker, and the way round it is offered about five times its capacity. The stream's bucket loses 70% there while most others
  of its ingress lose 5 to 30%, and the search finds it no better route. That fits the cause of starving-streams, in which protected customers take four fifths of a link.
  In `seed-3959950018` too a hub is convicted, and all its traffic falls on links of 62 kbit/s.

**Fix.** The first cause is mended.

**Tried.** For the second: to protect a large customer that loses 40% beside one that is protected already. Eight pinned scenarios of this kind, on ten seeds
each, failed 27 times of 80 with that and 27 without, so it is not kept. They failed 26 times before any change to the queues or the suspects, and 29 after
them all. `seed-1884852101` fails on 7 to 9 of the ten whatever is changed, and `seed-3959950018` on 3 or 4: where they hold on their own seeds, it is luck.

**Test.** tests/sim/relapse_test.cc for the first. Those that fail on their own seeds are in tests/sim/expected-failures.txt. Any change of bytes or timing can move them.

**Cost.** None.

## After the later fixes

Three more failed on their own seeds. Each was run on other seeds, to tell a change for the worse from a change of the dice. None is clearly worse.

| failures on other seeds | before all fixes (3b1411c) | after, with the mend to fetching a ledger | its own seed now |
|---|---|---|---|
| `fuzz-30` | 15 of 20 | 2 of 20, and 11 without that mend | holds |
| `streams-in-step` | 1 of 60 | 2 of 60 | holds |
| `seed-2461364327` | 0 of 60 | 1 of 60 | holds, by luck |
| `seed-7034899` | 3 of 60 | 2 of 60 | expected to fail |
| `seed-3959950018` | 9 of 60 | 11 of 60 | holds, by luck |

- **`fuzz-30`** was not starving. Its only way was shut while [a restarted router fetched its ledger](../fixed/ledger-fetched-over-thin-links.md), which is mended.
- **`streams-in-step`.** From 7 to 13 s, s0 got 0 to 2 of its 50 packets a second, and s1, the attacker's victim between the same routers, about 23. That fits the rule
  that is [now mended](starving-streams.md): beside a victim that loses half, s0 could not lose three times as much, and was not protected. The old bugs have not come back. Over whole runs
  both streams get 19 to 23% on each of 60 seeds, and the attacker is never bypassed on 9 of them, against 23 before.
- **`seed-2461364327`.** s1 takes most of the link r4-r3, of 135 kbit/s, and gets about 27 of its 50 packets. A pause of r5 takes r4-r5 down for 0.3 s at 171 s, and that ends every detour over it.
  They return to r4-r3, and leave again one at a time, from 173 to 185 s. Meanwhile s1 gets 13 to 22, and a surge falls in the same seconds. Not mended: keeping a detour through a short failure was not tried.
- **`seed-7034899`.** s2 leaves the attacker for r6-r7-r8 at 6 s, as does the rest of r6's traffic to r8, r2 and r1, and gets 2 to 8 of its 20 packets. All customers to r8 are protected by 7 s, so
  protection decides nothing. The buckets to r2 and r1 leave for the way by r5 one at a time, from 9 to 18 s. Not mended.

The change to who is claimed moved `home-through-the-unstable`, which has [its own bug](home-through-the-unstable.md).

## After the fixes of protocol 5

tests/sim/expected-failures.txt says which of these fail on their own seeds. Each also failed on other seeds before, but the first three fail more often now.
So few seeds show that clearly only for `fuzz-85`. Which fix did it is not known.

| failures on seeds 1 to 24 | before (ff4b7ed) | at 7f2b43c | at 3943b52 |
|---|---|---|---|
| `fuzz-85` | 2 | 7 | 10 |
| `seed-7010566` | 5 | 5 | 9 |
| `seed-3959950018` | 3 | | 6 |
| `seed-7029620` | 1 | 3 | |
| `seed-16000701` ("no excuse is free") | 1 | 0 | |

- **`fuzz-85`.** Two attackers fill links of 117 kbit/s with junk, and s0 gets about 4 of its 20 packets. On seed 4 it is never claimed after its ingress restarts, as twenty other customers lose as much.
  Before, reports went missing on that seed, so that its route was suspected and all were claimed. With every customer claimed that loses half, none of twelve seeds fails.
- **`seed-7010566`.** The hub is excluded at 3 s. s0's way round is five links of 60 kbit/s, each too thin for s0 alone, and it gets 0 to 2 of its 50 packets.
- **`seed-3959950018`.** The hub is convicted at 12 s, and its traffic falls on a chain of links of 62 kbit/s. s1 gets 0 or 1 of its 20 packets from then on, and four empty seconds on end break the check.
- **`seed-7029620`.** All background traffic surges fourfold for 11 s. s2 and the large customer beside it are both claimed, and s2 stays on its route with about 8 of its 20 packets.

Of 400 fresh random scenarios, two failed at 7f2b43c: one by starving, and one by a [trickle behind resets](trickle-behind-resets.md). Of 400 others, none failed at 3943b52.

## After links were shared among ingresses first

The three were traced by packet and by datagram. No bisection was made, so which fix raised their rates is still not known, and they are not mended.

- **`fuzz-85`.** The junk took the victims' four fifths. Now the stream's ingress gets an equal share, but its own victims take most of that. It failed on 4 of twelve seeds before, and on 6 after.
- **`seed-7010566`** (4 before, 5 after) and **`seed-3959950018`** (5 and 3). Their links of 60 to 70 kbit/s carry 27 to 37 of packets. Headers take 18 to 21, and the control stream about 10.
  [Fuller datagrams](starving-streams.md) did not help. A lead: summaries have grown, and may now use what reports leave.

That change, and others to the wire that came with it, moved the dice again. `fuzz-85`, `seed-7007639` and `seed-618560353` now hold on their own seeds, by luck. These now fail on theirs, and are expected to:

| | on other seeds, before (077908e) | after | |
|---|---|---|---|
| `seed-1884852101` | 10 of 12 | 10 of 12 | |
| `seed-7029620` | 3 of 12 | 1 of 12 | |
| `seed-7020248`, `soak-19` | 0 of 8 each | 0 of 8 each | not traced |
| `seed-9002190` | 0 of 8 | 1 of 8 | not traced |
| `seed-16002324` | 12 of 160 | 6 of 160 | A verdict after 62 s: [a pardon, a saved-up summary and four objections](late-verdicts.md). With every check counted, 16 of 160 fail before and after, but a stream is out in 6 where it was 2 (not traced) |
| `fuzz-62` | 5 of 100 | 3 of 100 | A stream loses 10%, and could have lost 1.7%: [at correct routers, beside two attackers' junk](starving-streams.md) |
| the longest silence in `AFlowWhoseTransitRouterCrashes` | 2 of 200 | 3 of 200 | 800 ms against 700: [a long run of drops](silence-on-a-full-detour.md) |

For the last three rows, "after" is 0fbbdba6. There `seed-16002324` and `fuzz-62` hold on their own seeds again, by luck.

**Since the sharing of links and shunning.** Ten pinned scenarios starve a stream and are expected to fail, where seven did before. `fuzz-85` and `surge-beside-many-customers` hold again.
`fuzz-30` and the seeds 7001946, 7029209, 9001373 and 618561174 are new on the list, and were not traced one by one. Which ones fail changes with every change of timing.

## `seed-9000016`, on other seeds

It holds on its own seed, on 20 other draws, and on 159 of the seeds 1 to 160. On seed 11, `unstable:r0:r1` ends at 234.3 s, and r0 at once declares `unstable:r0:r1:r2` for an outage beyond its budget.
That link last failed at 173.6 s, so the verdict seems to have waited behind the link's. It moves s0 to links of 78 kbit/s, where it gets about a third of its packets. Not mended.
