# trace-misses-a-split-flow

**State:** not reached.
**Known issue:** If the ingress deals one wide flow to several ways, `tally trace` gives only one of them, with status 0 and no remark.

**How it showed.** A tester sent 20 Mbit/s in one flow over three ways of 10. The path that was shown carried 37% of it.

**Cause.** `Forecast::route_of` ignores `is_split`, which `RouteCache::take` obeys.

**To try.** Give each part's route and its share.

**Test.** [Its script](../../../tests/finds/probes/trace-misses-a-split-flow) is expected to fail.
