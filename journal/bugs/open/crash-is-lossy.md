# crash-is-lossy: a crash amid a shortage of CPU can make a sound segment `lossy`

**State:** not reached.
**Known issue:** Routers amid a shortage keep a silent link up for up to twelve dead times. A judge further off, which sees no shortage, counts what was lost into a crashed router meanwhile. Promise 1 calls a crash only a failed link.

**How it showed.** By argument, when [the cures for stalls](../../decisions/collapse.md) went in. [The limits](../../../docs/reference/limits.md#every-credit-and-excuse) admit it. It has not been seen: 8 simulated runs of `StallingMesh`'s map, with a crash and an ingress one link outside the shortage, gave no verdict.

**Cause.** An outage is credited only from 1 to 1.5 s before its news.

**To try.** Send nothing more into a silent link, so that there is no loss to credit.

**Test.** None: the simulated runs that were made to show it did not.
