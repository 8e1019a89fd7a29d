# The last check of 0.4.0: the promises

A tester who wrote none of the code checked the release programs of 2f5810f5, and compared what failed with 0d33c3a5. No check was changed, and no run is left out.

**No run blamed a correct router, lost confirmed data, or split an epoch.** But `promise-check` broke four or five rows in each run, and 50 of 5,380 random scenarios failed.
Time ran out before the 7,000 that were planned.

## `promise-check`

Three runs went side by side, on ten cores each, and took 9.5 minutes. The load on 32 cores was 47 to 67 in the first minute and a half, and then 21 to 42. Every play finished. `--doctor` was not run.

| run | `TURMOIL_SEED` | held | broke | untried | broke, besides 7 (4 / 39) and 26 (2 / 167) |
|---|---|---|---|---|---|
| 1 | 151215 | 92 | 5 | 27 | 4 (1 / 1), 8 (9 / 117), 98 (1 / 21) |
| 2 | 792121 | 93 | 4 | 27 | 8 (18 / 128), 98 (1 / 21) |
| 3 | 788902 | 93 | 4 | 27 | 4 (1 / 1), 8 (18 / 117) |

Rows 7, 8 and 26 broke in the same plays [as before](../../testbed/promises/RESULTS.md#at-5ebefdb3). Rows 54 and 62, which broke then, held in all three.

The plays of rows 4 and 98 were repeated once, all at the same time with both versions, at a load that rose to over 80. A second round was stopped as it began, to leave the cores to CI.

| | the three runs | repeats at 2f5810f5 | repeats at 0d33c3a5 |
|---|---|---|---|
| row 4 broke | 2 of 3 | 1 of 4 | 0 of 4 |
| row 98 broke | 2 of 3 | 0 of 2 | 0 of 2 |
| the longest gap at each fault, ms | **91**, 61, 61; **81**, 71, 62; 61, 62, 73 | 61, 62, 61; 61, 61, 61 | 71, 51, 42; 51, 51, 41 |

### Row 4: a full link of 10 Mbit/s becomes `lossy`

In each of the three plays one link with no certified capacity became `lossy`, 18 to 35 s in, as "the wire keeps needing repair". The cause was not traced.
[At 0d848fc3](../../testbed/promises/RESULTS.md#at-0d848fc3) that happened in 4 plays of 34, and here in 3 of 7. These are too few to show that it has become more frequent, or to rule it out.
The known issue [uncertified-link](../bugs/open/uncertified-link.md) names only wires of under 1 Mbit/s.

### Row 98: a failover takes about 10 ms longer in this play

No packet was lost or reordered. The play's clients send every 10 ms, so gaps come in such steps, and with no fault the streams had gaps of up to 33 ms.
But no gap of fifteen at 2f5810f5 was under 61 ms, where five of six at 0d33c3a5 were. **The cause is not known.**

- **A wrong guess.** The tester supposed that repeats which the control thread orders come after the sessions are flushed, and wait for the worker's next turn. A developer answered that `Crossing::end_turn` flushes them.
- **The benchmark does not show it.** That developer ran `bench/failover.py --repeats 3 --fault killed` side by side, beside CI. The UDP gap, as median / worst, was 42 / 43 ms at 0d33c3a5. Now it is 42 / 42 with the control thread, and 42 / 43 without.

## The acceptance scenarios

37 of 38 hold on all four seeds. The five large ones were not run here.
`rolling-upgrade` has 9 congested routers on seed 103, where 8 are allowed, and 0d33c3a5 holds there. [That miss is known](../decisions/fragile-limits.md#wider-detours-round-a-drain).

## Random scenarios

The first seeds were drawn beforehand, and both kinds ran in turn, in small blocks.

| | from seed | ran | planned | failed |
|---|---|---|---|---|
| with attackers | 737368346 | 3,850 | 5,000 | 43 |
| with none | 812929317 | 1,530 | 2,000 | 7 |

[An earlier check](testers-passes.md) had 37 of 5,000 and 5 of 2,000, on other seeds. That is 0.7% against 1.1% now with attackers, and 0.25% against 0.46% without.
41 of the 50 seeds fail with 0d33c3a5 too. The others are in bold. Only failing seeds were run with it, so this does not say which of the two fails more often.

| the check that broke | runs | with 0d33c3a5 too | seeds |
|---|---|---|---|
| epochs agree: no seal in the last 20 s, and the router asks for `tally resume` | 16 | 16 | 737368599, 737368819, 737368821, 737369360, 737369533, 737369736, 737369814, 737370078, 737370192, 737370205, 737370422, 737370996, 737371211, 737371777, 737371909, 737372011 |
| epochs agree: no seal in the last 20 s, though the router is `running` | 8 | 6 | 737368816, **737369666**, 737369929, 737370318, 737370619, 737371271, 737371693, **737372100** |
| traffic keeps flowing | 13 | 9 | 737369632, 737369812, 737370166, **737370332**, 737370499, 737370633, **737370729**, **737371502**, 737371624, **737371807**, 737371849, 737371855, 737371943 |
| lasting harm is excluded | 5 | 5 | 737368514, 737368765, 737369284, 737369953, 737370964 |
| a `lossy` segment holds neither an attacker nor a fault | 1 | 0 | **737369854** |
| with no attacker: traffic keeps flowing | 7 | 5 | **812929823**, 812929826, **812930098**, 812930304, 812930584, 812930744, 812930784 |

- **The first kind** looks like [waits-for-the-operator](../bugs/open/waits-for-the-operator.md): the router that was looked at is `catching_up`, has raised its alarm, and names those that it waits for.
- **737369666** never seals, beside a hub that misroutes and sends late records. Its scenario fails on 1 of 8 other seeds with either version.
- **737369854** gives a needless verdict, but no blame. Its scenario does so on 4 of 8 other seeds, and on 3 with 0d33c3a5.

The rest were not traced.

## The testers' scripts

Of 25 scripts that each showed a fault when it was written, 14 hold, 5 show theirs, and 6 are broken. The eleven that do not hold end the same way with 0d33c3a5.
Eight of those were written when a new mesh [began by itself](../decisions/the-operators-word.md), and never run `tally resume`. They were run again, from copies that do.

| script | as it is | with `tally resume` | |
|---|---|---|---|
| `avx-switched-off-crashes`, `chrony-counts-as-unsynchronised` | show | hold | Their last question was refused |
| `full-tmp-fails-the-ledger`, `agree-skips-a-dead-router`, `clear-leaves-a-doubt`, `drain-lost-with-a-new-key` | broken | hold | They waited in vain for the mesh to seal or answer |
| `drain-cuts-off-a-full-disk` | broken | broken, with both versions | `tally drain` exits with 3, as too few neighbours have stored the drain. That is true: one has a full disk. A copy that accepts the 3 holds, and loses 0 of 2,686 packets |
| `half-rolled-change-unseen` | broken | **shows**, with both versions | One end of a link has a new cost, and the other its old certificate. `tally agree` passes, `tally keygen` finds nothing to do, and nothing warns. It is not among the known issues |
| `voice-loses-to-bulk` | shows | | [A known issue](../bugs/open/voice-loses-to-bulk.md) |
| `anyone-may-mark-voice`, `business-is-bulk` | show | | There are no certified classes of service: any customer may mark its packets EF, and AF31 counts as bulk |
