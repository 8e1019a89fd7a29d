# flood-at-640: one flooder gets sound segments of a large mesh called `lossy`

**State:** open.
**Known issue:** In a mesh of hundreds of routers that is short of CPU, one router that floods signed records can get a few sound segments called `lossy`.

**How it showed.** `examples/scenarios/flood.yaml` as 640 processes, in one run: the five promises' checks held, but 8 sound segments became `lossy`.

**Cause.** That run was not traced. [Earlier ones](storms.md) began with the flooder's records, which cost every router some 35 ms at the same moment. Traffic then moves, and the summaries of all its new segments come due together.

**Tried.** [Storms](storms.md) ended the collapse that this once caused, and that page lists what else was tried. The fixes of [collapse-at-640](bug-collapse-at-640.md) may lessen the harm, but `flood.yaml` has not been run with them. The burst itself is not yet attempted: to hold records back makes them late, so it must go with the rules for sealing.

**Test.** The simulator has no CPU to run short of, so the test counts only that burst. `OneFlooder.CannotSendMoreRecordsAtOnceThanALargeMeshTakesWithoutAStorm` is expected to fail. On seeds 1 to 6, a correct router stores 69 to 72 records in one second. At 640 routers, over 16 is a storm. Its scenario is `tests/hostile/open/flood-at-640.yaml`.
