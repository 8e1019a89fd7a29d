# flood-at-640: one flooder gets sound segments of a large mesh called `lossy`

**State:** partly fixed; the rest was tried and failed.
**Known issue:** In a mesh of hundreds of routers that is short of CPU, one router that floods signed records can stall the others for a moment, which loses packets, and could get sound segments called `lossy` where few routers lag.

**How it showed.** `examples/scenarios/flood.yaml` as 640 processes, in one run: the five promises' checks held, but 8 sound segments became `lossy`.

**Cause.** That run was not traced. [Earlier ones](../../decisions/storms.md) began with the flooder's records, which cost every router some 35 ms at the same moment. Traffic then moves, and the summaries of all its new segments come due together.

**Tried.** [Storms](../../decisions/storms.md) ended the collapse that this once caused, and that page lists what else was tried. With the rules of [collapse-at-640](collapse-at-640.md) for a judge amid stalls, `flood.yaml` was run once as 640 processes. The burst made over 350 routers lag, but no sound segment became `lossy` or `unstable`, and only the flooder's links failed.
The five checks held, and the dropper was named in 2.8 s. It lost 0.42% of all packets, where its limit is 0.3%.

Against the burst itself, each router took an author's declarations at 12 a second, after a first 4, and held the others back. In the test's scenario the most stored in one second fell from 70 to 24, which is still a storm, and 10 epochs were sealed where 13 are.
`AFlooderThatHandsOnAnAccomplicesPast` then failed, as two correct routers ended with different ledgers. A lower rate would hold records for longer still, and a correct router's burst too. It was not kept, nor run at 640.

**Test.** The simulator has no CPU to run short of, so the test counts only that burst. `OneFlooder.CannotSendMoreRecordsAtOnceThanALargeMeshTakesWithoutAStorm` is expected to fail. On seeds 1 to 6, a correct router stores 69 to 72 records in one second. At 640 routers, over 16 is a storm. Its scenario is `tests/hostile/open/flood-at-640.yaml`.

**No verdict to trace.** A second reader tried to get such a verdict from release 0.3.0, to see whether its segment had lost anything, and got none. So that is still not known.
Each run had the flooder of `flood.yaml`, on all of Harrowgate or on two or four of its sites. Every `lossy` verdict had the flooder in it, and no sound segment became `unstable` either.

| routers | where | runs | packets a second at a router | lost |
|---|---|---|---|---|
| 64 | simulated, 0.008 to 0.03 cores each | 8 | 300 to 3,000 | 0.05 to 5.6% |
| 32 and 64 | processes, on one or two shared cores | 4 | 1,200 to 2,500 | 2.9 to 25% |
| 640 | simulated, 0.03 cores each | 1 | 600 | 0.07% |
| 640 | simulated, 0.014 cores each | 1 | 900 | 66% |
