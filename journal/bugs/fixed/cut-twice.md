# cut-twice: a router that never failed was `unstable` as a whole

**State:** fixed.

**How it showed.** Row 2 of `testbed/promises/promise-check`, in every run of the play `twice`; and on seeds 1 to 6 of the test's scenario.

**Cause.** A router that is cut off stays up, and declares its links `unstable`. `name_routers` counted its word like any other.

**Fix.** If links that fail together leave a router in a smaller island than a neighbour's, it is itself the smallest thing that explains them. For 2 minutes its `unstable` declarations then say `was_cut_off`.
They still exclude the link, but count toward naming nobody.

**Test.** `ARouterWhoseNeighboursAreCutOffTwice.IsNotCalledUnstable`, which was expected to fail, and `IsNotCalledUnstableIfTheyHaveCompany`, in `tests/hostile/without_blame_test.cc`.

**Cost.** A new field in a declaration. A router that keeps cutting off its own stubs is no longer `unstable` as a whole on their word; their links to it still are.

**Second reader.** A tester ran the scenario on real processes, and only the two links were `unstable`. When h itself crashed twice, or was cut off twice, it was still `unstable` as a whole.
