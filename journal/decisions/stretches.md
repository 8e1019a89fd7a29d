# Stretches, and a guess

## The problem

Two silent droppers blacked a stream out for good, beside a clean way. One dropper got its victim back every minute. Three hubs outlasted the search.
Suspicion was a level on each router, and the search added the levels up. A clean way that had innocent neighbours of several bad ways cost more than the way that had just lost everything.

Random scenarios had shown this once in 3,850, as they seldom put an attacker on the victim's detour. And no check saw a victim that came back.

## What is there now

- **Stretches.** Each trouble leaves the routers that could have caused it. The stretch always begins at the first hop, because any router on a trace's way back can cut it short.
- **A guess.** The router that explains most weight and leaves a way, and so on for the rest. Only that is charged heavily. Other suspects all cost the same, so levels 3 to 6 and the charge on a suspect's link are gone.
- **No timer.** The level no longer falls after 20 s. Traffic on a drained or `lossy` way sends copies instead.
- **No gamble.** A bucket whose way works does not take one with another router of a stretch, and the guess spares the routers that it passes.
- **`tally sim fuzz --plain`,** and the check that a victim stays away. 0.4.0 fails 46 of its first 300 scenarios.

The guess is not limited to `f` routers. More than `f` only means that some faults were honest, and to avoid them is as good a way to avoid their stretches. That spares a second rule, and segments in the search.

## The options

A tester's sweep plays plain attacks in the simulator. *Late* means that an attacker still harms its victim after a minute, beside a clean way. These are the 300 maps with hubs on which the rule was built, and 128 or 200 seeds of
`home-through-lossy-wires`, in which the only clean way has honest trouble too. Each row adds to the one above, from the third on.

| | late, of 222 with one or two hubs | of 78 with three | out for 10 s or more | `home-through-lossy-wires` fails |
|---|---|---|---|---|
| 0.4.0 | 34 | 52 | 79 | 0 of 200 |
| [charge each stretch, and share it among its routers](stretches-scores.patch) | 2 | 25 | 54 | not run |
| the smallest set that explains all, by branch and bound; no gamble | 0 | 1 | 33 | not run |
| the guess spares what works, and no level falls | 0 | 1 | 30 | not run |
| a verdict's stretch has its whole segment: [the smallest set](stretches-smallest.patch) | 0 | 0 | 30 | **5 of 128** |
| the greedy cover in its place | 0 | 0 | 40 | 3 of 128 |
| a first trouble that no trace places weighs less than a suspect | 0 | 0 | 37 | 0 of 200 |

**Why the smallest set lost.** It must explain every stretch that it can. If the only clean way has an honest one, the true answer leaves no way, so every other explanation is tried first, and each sends the victim through the attacker.
The greedy cover keeps to the router with most against it, and leaves the honest stretch unexplained. It needs half the code, and takes a try more on a few maps.

**Weights.** A link's ends count 1, the routers near it 0.6, and earlier ones 0.4. Those were not tuned. To divide a stretch's weight among its routers was no better: 1 failure of 200 against 0, and 4 against 3 of 128 without the last row.
Without fading there were none either. Fading is kept, since old weight could otherwise hold a victim on its attacker for as long as the old trouble had lasted.

## Wrong guesses

- We took the late returns of the first form for wrong guesses. They came from `lossy` verdicts, which made an innocent suspect on the working way a public risk, and so drove the bucket off it.
- With `k` = 1, a verdict on three routers made suspects of only the first two. That mattered little in a sum, and made a stretch without its culprit.
- An old stretch of one router, from a failed link, spoilt a working way for ten minutes. Only the last 20 s count for that now.
- The first form also held buckets back from routers that were only doubted, or merely on a route. That needlessly changed full meshes.

## A pinned seed

`seed-16000599` failed on its own seed with the first forms. At its 50th second a router is readmitted, all traffic returns to it, and a stream starves for 6 s: see [starving-streams](../bugs/open/starving-streams.md).
With other random choices for the routers (`--redraw`), **0.4.0 fails that seed in 14 draws of 32**, and that form in 8. So its passing is luck, before and after.

We tried five small variants, with 16 or 24 draws each. All but one still failed the pinned draw, and 6 to 11 of 24 in all. The one that passed takes back a change that nothing had asked for: that a bucket whose way works should send no copies, even if it passes a suspect.
Merged with other changes at 8aba3c86, it failed the pinned draw again. With the mends below, which had other reasons, it passes that draw and fails 9 of 32. The test is unchanged, and any change to the core may trip it.

`fuzz-62` breaks "traffic keeps flowing" on 3 of 64 seeds, before and after. Two of those are now among the suite's 20, where one was, and that uses up the suite's allowance of two strays.

## Results

On fresh seeds of the sweep, paired:

| late | 0.4.0 | 8aba3c86 | f373f33d | our aim |
|---|---|---|---|---|
| of 1,230 ordinary scenarios | 34 | 5 | **6** | at most 5 |
| of 276 with one or two hubs | 51 | 0 | 0 | 0 |
| of 93 with three | 61 | 0 | 0 | at most 5 |

Streams that are out for 10 s or more in all fell from 28 to 16 on ordinary maps, and from 99 to 41 with hubs. The 16 ordinary streams that end with loss, and not by an attacker, are as many as before.

The six are one to three late strikes each, but for 106209. We read five of them at 8aba3c86:

| seed | why the victim went back |
|---|---|
| 6283 | To a router that resets its links, as "the usual route has room again": [between-two-attackers](../bugs/open/between-two-attackers.md) |
| 106082 | A third attacker struck on the detour, and the next guess left out a first one that had only reset links. The same bug |
| 6378 | The clean way was full, and lost 56%. Starving traffic tries a suspect after its pause. At f373f33d another stream of that run is late |
| 106209 | A thin stream among three droppers of 2% that plead congestion. Those are doubts, and leave no stretch: [thin-victim-comes-home](../bugs/open/thin-victim-comes-home.md) |
| 206296 | The same, when a second attacker spoilt the detour |
| 106161 | New at f373f33d, and not read. It has two such droppers too |

**Other runs,** at f373f33d. The scorecard holds 37 of 38, and none is worse. Of 1,000 fresh random scenarios from 951000000, 14 fail, as with 0.4.0; twelve are the same, and the others [concern seals](../bugs/fixed/convict-ends-the-wait.md). None blames a correct router.
Of 1,000 fresh plain attacks from 952000000, 7 fail. Six have an attacker that resets its links. 0.4.0 fails six of the seven too, but passes 952000437.

**Cost.** [Harrowgate](../runs/harrowgate-0.4.1.md) shows none in CPU, but its worst stream's settled loss was higher in all three pairs. `src` grew by about 270 lines.
A tester saw two runs of 120 in which honest faults kept traffic on a detour at 800 s, which 0.4.0 had left by 700 s.

## A tester's reading

A tester played 240 plain attacks with a restart, a gap, a flap or a drain, 70 longer ones, and 120 runs of honest faults. All were simulated, but for the restart. Nobody has tried the three mends.

| found | now |
|---|---|
| With no way left, the guess took 458 ms on routes of 110 hops, at each change of the map | Mended: it is not sought then |
| A restart turned the weights upside down, and forgot that trouble had come again | Mended |
| A drain that no way avoids began trials, which moved traffic that lost nothing | Mended: `ADrainThatNoWayAvoids` |
| A restarted ingress tries its dropper once more | [Open](../bugs/open/restart-gives-a-victim-back.md) |
| A dropper that resets links gets its victim back after ten minutes | [Open](../bugs/open/ten-minutes-give-a-victim-back.md) |

The same tester read the new check, and found it sound but narrow. Any fault in the mesh switches it off, and one attacker's steady harm hides another's return.

`ADropperThatCutsTracesShortFarAway` plays the lead about traces that are cut short. It holds, and was not run on 0.4.0.
