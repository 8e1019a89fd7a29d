# The testers' passes, and the checks after them

| pass | at | part | new finds |
|---|---|---|---|
| 1 | a01601c2 | the core, with a record of clients | 6: 2 wrong answers, 4 other promises |
| 1 | a01601c2 | clients and connectors | 19: 1 security, 2 hangs, 9 wrong answers, 7 other promises |
| 1 | a01601c2 | the operator's tools | 7: 1 lost order, 2 security, 3 wrong answers, 1 other promise |
| 2 | 5bf402fe | the core, with a record of clients | 3: 1 wrong answer, 2 other promises. Two came from the slewing of large errors, a fix of the first pass. The record was judged by the first pass's checker, and most rows of the promises were not tried |
| 2 | 5bf402fe | clients and connectors | 4: 2 wrong answers, 2 other promises |
| 2 | 5bf402fe | the operator's tools | 16, of which 6 need a stolen key and 4 a folder from a backup: 6 lost data, 4 wrong answers, 2 security, 1 hang, 3 other promises |
| 3 | 81ef34d0 | the core, with a record of clients | 6, five of them at a step of the mesh's time: 3 wrong answers, 2 other promises, and 1 security hole that takes a liar, which was a patched build. The record had 510 faults, 13,277 commands and 4.0 million packets, and a checker of the tester's own. Seven lost packets were not traced. Unsynced writes, hung disks, snapshots, changes of `f`, the NOC and circuits were not in it |
| 3 | 81ef34d0 | clients and connectors | 11: 10 wrong answers, 1 other promise. SQLite, OpenSSL and the packets' nonces were only read |
| 3 | 81ef34d0 | the operator's tools | 5: 1 lost order, which takes a stolen key, 1 wrong answer, 3 other promises. The packages held under systemd 252, and the operator's folder through 236 losses of power |
| 4 | 2e3519c3 | the core, with a record of clients | 4, three of them on long links: 3 wrong answers or verdicts, 1 other promise. The record had 244 faults, 7,001 commands and 4.6 million packets, and earlier testers' checkers. Most rows from 99 on were not checked |
| 4 | 2e3519c3 | clients and connectors | 12: 1 loss of events, 7 wrong answers, 4 other promises |
| 4 | 2e3519c3 | the operator's tools | 12: 2 security, which take a stolen key, 2 wrong answers, 8 other promises |

No pass reached the aim: each found wrong answers that take only plain use or an ordinary fault.

More testers then tried to break the fixes: eight after the first pass, six after the second, eight after the third, and seven after the fourth. Their finds have pages in [bugs/](../bugs/README.md).

## What the fixes of 0.3.0 cost

`bench/crowded` on 32 quiet cores of an EPYC, alternately, each on a fresh seed. All six runs held.

| | a01601c2 | 2eaaa54a |
|---|---|---|
| bypassed, s | 0.52, 0.32, 0.56 | 0.36, 0.20, 0.44 |
| excluded, s | 0.85, 1.05, 1.12 | 1.28, 0.83, 0.70 |
| named, s | 3.2, 3.0, 4.0 | 2.8, 3.8, 3.4 |
| lost | 7.0, 6.1, 9.6% | 7.3, 10.0, 9.6% |

Of 1,000 random runs from seed 314508151, six failed at f7404840, and five with a01601c2. Five of the six fail with both. The scenario of the other, 314508983, fails on 12 of 24 other seeds, and on 16 with a01601c2.

## What the second pass's fixes cost

The same method. All six runs held. The median CPU time of a run rose by 0.5%, which is within its range. Exclusion and naming came later in each run after the fixes than in any before. That was not traced.

| | 5bf402fe | d6370d3d |
|---|---|---|
| bypassed, s | 0.41, 0.84, 0.69 | 0.35, 0.61, 0.31 |
| excluded, s | 0.93, 0.80, 1.05 | 1.08, 1.29, 1.11 |
| named, s | 2.2, 3.2, 2.4 | 3.8, 3.5, 3.8 |
| lost | 14.0, 6.5, 11.0% | 16.9, 7.2, 16.7% |

In [another comparison](../decisions/dates.md) 5bf402fe itself took 1.3 to 1.5 s to exclude, and lost 17 to 21%.

Of 1,000 random runs from seed 416879593, seven failed at d6370d3d, and six of those fail with 5bf402fe too. The other, 416880225, has a misrouter that resets its links and is not excluded. Its scenario holds on 24 other seeds, and fails on one of them with 5bf402fe.

## What the third pass's fixes cost

The same method. All six runs held. Exclusion came later and more was lost in each run after the fixes than in any before. That was not traced.

| | 81ef34d0 | dfd4d507 |
|---|---|---|
| bypassed, s | 0.77, 1.01, 0.42 | 1.35, 0.92, 0.70 |
| excluded, s | 0.85, 1.42, 1.01 | 1.95, 1.67, 1.89 |
| named, s | 2.9, 3.6, 3.0 | 3.9, 3.3, 3.7 |
| lost | 10.8, 13.5, 12.7% | 16.7, 15.6, 17.4% |

Before the fixes' own testers had mended them, ded7961e excluded in 0.84 to 1.28 s and lost 11 to 16%, against 0.90 to 1.03 s and 13 to 21%. On a disturbed machine 1d616174 took 1.7 to 8.6 s and lost 30 to 47%, against 1.1 to 5.9 s and 9 to 43%. Those twelve runs held too.

Of 1,000 random runs from seed 760705917, six failed at dfd4d507, and all six fail with 81ef34d0. In five, routers sealed nothing at the end. On the scorecard `calm-after-storm` missed on one seed of four, where it had held, and `long-flows` held on all.
These figures are from before [the rules for wilful harm](../replaced/wilful-harm.md) were undone.

They were measured again at 2e3519c3, on the same three seeds for both. The machine was disturbed in the first pair.

| | 81ef34d0 | 2e3519c3 |
|---|---|---|
| excluded, s | 2.28, 0.96, 1.17 | 3.42, 1.29, 1.69 |
| named, s | 5.3, 3.2, 3.3 | 6.4, 3.2, 4.8 |
| lost | 30.8, 12.5, 9.7% | 35.6, 13.0, 14.1% |

So the cost is real. The median CPU time rose by 3%. A profile of five simulated seconds showed 1.4% more, spread over many functions. That machine has no CPU to spare, which may be all of the cause.

## Fixes of the fourth pass that were undone

Each had passed its author's tests, and failed beside the others or under a tester.

| fix for | what it broke |
|---|---|
| [restarted-egress-makes-suspects](../bugs/open/restarted-egress-makes-suspects.md) | a dropper hid for 30 s after a planned restart |
| [loss-with-no-attacker](../bugs/open/loss-with-no-attacker.md) | probations after a step of the mesh |
| [late-second-harm](../bugs/open/late-second-harm.md) | one limit on one seed, not traced |
| [resends-overflow](../bugs/open/resends-overflow.md) | one check on one seed, of a stream that starves either way |

Two were kept although they cost something that held before: [failing long links sooner](../bugs/open/short-cut-fails-a-long-link.md), and [keeping off what an ingress has seen to be lossy](../bugs/fixed/back-while-copies-are-lost.md).
Without the second, `seed-1043289473` fails.

## The last check of 0.3.0

Testers who wrote none of it ran [the earlier testers' scripts and the upgrade](../decisions/last-check-0.3.0-scripts.md), [the promises](last-check-0.3.0-promises.md) and [the benchmarks](last-check-0.3.0-speed.md).
Their programs were from before three of those fixes were undone, and before [a record's whole wait](../bugs/fixed/slow-disk-holds-a-verdict.md) was counted. What follows was run after that, at cccf9e1a, but not by a tester.
A second reader checked their edits to `promise-check`: row 31 now has more cases, and none is judged less strictly.

`bench/crowded` ran on 32 quiet cores of an EPYC, alternately and with the new programs first, on seeds 5301 to 5303. All six runs held. The round's fixes cost time and packets there, and that was not traced.

| | a01601c2 | b67fa2d3 |
|---|---|---|
| bypassed, s | 0.56, 0.41, 0.32 | 0.59, 0.58, 0.67 |
| excluded, s | 1.34, 0.95, 0.69 | 1.22, 1.10, 1.36 |
| named, s | 1.9, 2.7, 2.8 | 3.2, 2.7, 3.8 |
| lost | 9.6, 9.7, 5.3% | 15.2, 12.3, 12.0% |

On the scorecard all 38 scenarios hold on four seeds each, and none is worse than with 81ef34d0.

| random runs | from seed | failed | target |
|---|---|---|---|
| 5,000 with attackers | 503331873 | 37, of which 16 only sealed nothing at the end | at most 5, apart from the wait for an absent router |
| 2,000 with none | 503431873 | 5, all in delivery | none |

Both targets are missed. No run blamed a correct router, lost a verdict or split an epoch.
The 16 fail with a01601c2 too, and look like [waits-for-the-operator](../bugs/open/waits-for-the-operator.md). Of the other 21, 9 are in delivery, 7 in excluding lasting harm, 3 are needless verdicts, and 2 are excuses that cost nothing. They were not traced, but for one.
Eight of the 21 hold with a01601c2, and five of those also with 81ef34d0 and 2e3519c3. Four of the five were run on 60 other seeds:

| run | fails with 2e3519c3 | now |
|---|---|---|
| 503333575 | 8 | 12 |
| 503333611 | 3 | 0 |
| 503336278 | 6 | 5 |
| 503335115, which is [overflow-shuns-the-lossy](../bugs/open/overflow-shuns-the-lossy.md) | 14 | 59 |

The fifth, 503335030, needs a run with hindsight. Of the five with no attacker, two fail with a01601c2, and four with 2e3519c3.

## Simulated runs that changed their course

- **`honest-storm`, seed 101,** was out for 3 s in its surge, against a limit of 2. The cause of the new course was two bytes that the clock fix added to every advertisement. They are now left out when the clock is right, and the seed holds again.
  That mends nothing: a01601c2 delivers 52, 41 and 50% in three seconds of that surge, and misses the limit on seed 48211. It belongs to [starving-streams](../bugs/open/starving-streams.md). With those bytes `long-flows` also missed on one seed of four, and `calm-after-storm` ceased to miss on one.
- **Three runs then broke a check that their scenario does not list,** where two may. One is `open/two-attackers-that-reset` on seed 1, whose streams' records are the same as with a01601c2: only the run with hindsight differs.
  That scenario breaks "no excuse is free" on 9 of 200 seeds with a01601c2, and on 11 now. So it got a line with the former count. No second reader has checked that. `scripts/seeds` cannot see this check, as it makes no run with hindsight.
  The other two are `seed-16002324`, whose stream is out for 6 s on 2 of 100 seeds, and on none with a01601c2. That was not traced.
- **home-through-the-unstable** now shows on seed 61, and no longer on 338.
- **`test_in_a_congested_mesh_only_the_victim_is_called_hurt[wire-1]`** changed its course with the third pass's fixes. The victim went back to the dropper by another route, and lost one packet there, which `explain` told of the router, as no `lossy` segment lay on that route.
  The test demanded all harm in one segment's verdict, which fails on 5 of 200 seeds with 81ef34d0 and on 6 after that pass. For a time it demanded of such a verdict only the harm on its own routes, and all harm of some verdict on the attacker.
  Harm lasted over 3 s on 20 of those seeds before, and on 30 after, with 449 and 470 packets in all. That was [a bug](../bugs/fixed/back-while-copies-are-lost.md), which is fixed.
- **A second reader,** by reading and 14 runs, found that form of the test weaker: harm that only a `congested` verdict told passed, and that verdict was not checked for naming other customers or too much. The test has its old form again, and another reader found its file the same, byte for byte, as at 81ef34d0. The edge-of-life test and the copies' test in `orders_test.cc` are stricter, and the liars of `slander_test.cc` as strict.
