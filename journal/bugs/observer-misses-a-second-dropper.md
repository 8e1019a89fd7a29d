# observer-misses-a-second-dropper

**State:** not reached.
**Known issue:** With `observe_only`, once anything on a route is accused, loss of that route's packets makes no segment `lossy`, however great it is.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `RouteFilter::rule_on` objects to every barred route at an observer, so each packet on it is credited in every segment.

**Test.** [The tester's script](../../tests/finds/detection/observer-misses-a-second-dropper) is expected to fail. It has the steps.
