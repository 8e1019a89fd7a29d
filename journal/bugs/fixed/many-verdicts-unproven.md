# many-verdicts-unproven: of thousands of true verdicts, some are shown as `unproven`

**State:** fixed.

**How it showed.** docs/answers.md admitted it. Against the made-up router of `bench/explain.py`, which signs and rations as a real one does, 6,016 of 8,020 verdicts were borne out.
All of 3,340 were, and all of 5,020, on a busy machine. So it took more than the 2,000 that [were expected](../../decisions/customer-counts.md). It was not run on a real mesh.

**Cause.** `congested` verdicts are named one by one, and a try's eight queries hold about 3,000. A router sends two queries a second, so the tool gives up after its second try.

**Fix.** `congested` verdicts go in runs of 32 to an item, as the others do. A run that too few hold is asked about one by one at the next try.

**Test.** `test_every_one_of_thousands_of_congested_routers_is_borne_out`, in `tests/e2e/test_whole_answers.py`. `Congested.IsSignedForInRuns` has a real signer.

**Cost.** A signer sorts its `congested` verdicts once for a query that has such a run.
