# A test of the store's journal, the ledger's fetch, probes and forecasts, with real routers

A tester who wrote none of it tried 16bf837b, and the store, traffic and commands again at b68acf36: 2 to 9 routers, on four cores of a busy host. "Before" is 10f40123. Speed was not judged.
The scripts were throwaway ones on the rigs of `tests/e2e`, and are not in the repository. Forward secrecy and the control thread were not in the product, and were not tried.

## What broke

Three finds remain. They have no expected failure, since each rests on timing, and such a test could fail by chance.

**Going back to 0.3.0 after a crash can lose a conviction.** All routers were killed just after they had announced one, and started with 0.3.0. Each said that it had lost commits, none held the conviction, and a second upgrade did not bring it back.
It was only in [the journal](../decisions/one-sync.md), which 0.3.0 does not read. Before, all kept it. One router that still holds it heals the rest. The manual now has a step for this.
A start folds the journal only with its first commit: a stop after 1 s left it, and one after 6 s did not. Spare copies in `commits`, without a sync, should mend a crash without a loss of power. That was not tried.

**A returning router's verdicts wait behind certificates.** While a neighbour holds back a large backlog, the router gets its advertisements, and asks for their certificates. Before, the records came first.
Here two convicts had certificates of 94 kB, and the router had a whole store, no roster, three slow neighbours and a stale one. It was `running` within about 3 s, as before.

| links of | it held both verdicts after: before | 16bf837b |
|---|---|---|
| 0.5 Mbit/s | 3.4 s | 6.6 to 7.7 s |
| 0.1 Mbit/s | 18 s | 37 s |

In the last case it and the stale neighbour sealed 13 epochs in two starts without one conviction, and then logged `superseded`. That is [the limit of 20 s](../../docs/reference/limits.md), which a ledger of half the size now meets.
Slow links each still carried most of the backlog, as the first had not ended within 2 s. Usual certificates were not tried.

**Probes can name a sound hop.** Two of 64 ports moved to a box that dropped 30%. The alarm and the signed case named it, but also a hop of their old path, with 31 lost probes. Three minutes later they still did.
[The design](../decisions/link-probes.md#what-is-left) expects that, and the manual now says so. When all paths swapped at once, only the faulty box was named.

**Mended:** [a full disk erased stored probes](../bugs/fixed/full-disk-erases-probes.md). And `tally whatif --scale 20` said that there was room for 60 Mbit/s on links of 50, which ee1a824a mends.

A named pipe in place of a journal's file makes a start hang, and `tallyd --check` passes it.

## What held

No correct router was blamed, and none crashed.

| subject | tried | result |
|---|---|---|
| the journal | about 900 starts after a kill of all routers around a conviction, and again during a start. Files were deleted, cut, garbled, old or another router's | Harm to one of its files, to SQLite's log or to `commits` lost nothing. No store that had lost the verdict passed its mark |
| loss of power on ext4 | 10 cuts with the verdict only in the journal, five with the second file deleted | all kept it |
| a full disk | 0 to 1.3 MB free at the verdict, then none, and three crashes | nothing that it had relayed was lost |
| stores of 0.3.0 | an upgrade after a crash; back and forth after a stop | whole |
| the fetch | about 40 returns with own, old or empty disks, beside a stale neighbour and others that died or paused | Fast links carried the ledger once. An old or empty disk never ran without the verdicts |
| TCP and UDP, with and without `batch_ms: 20` | moved prefixes, reloads, `listen` between `0.0.0.0` and `[::]`, pauses, 3% loss, crashes in transit | no packet lost, altered or doubled |
| the same | restarts of an edge, and a cut or a pause of a minute | loss only meanwhile. Some links and segments became `unstable`, which is no blame |
| probes | pauses, restarts, another `listen`, blocked ICMP, a flipped bit, removed rounds | No false loss or alarm. A gap is reported; rounds cut from either end only shorten the time covered |
| `trace`, `whatif`, `evidence export` | about 80 questions, with bad input and with routers paused or dead | the right status, and no crash |

## Since then

These are mended too: [the sound hop](../bugs/fixed/probes-name-a-hop-that-was-left.md), [the way back after a crash](../bugs/fixed/way-back-loses-a-conviction.md) and [the pipe](../bugs/fixed/pipe-hangs-a-start.md).

The verdicts that waited behind certificates are mended. Advertisements used to wait behind the ledger for room on the link, and a neighbour that held its backlog back left that room to them.
It now holds both back. The tester's run then took 19.4 s in place of 36.6, and no seals differed where seven had. `IsSentThemAheadOfTheMap` fails without the mend.
