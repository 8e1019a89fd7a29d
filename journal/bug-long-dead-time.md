# long-dead-time: with a long dead time, one pause or crash made correct routers `lossy`

**State:** fixed.

**How it showed.** A tester set `dead_time_ms` to 2000, and stopped one router for 1.7 s. Two segments through it were `lossy` for ten minutes. Two crashes gave four verdicts.

**Cause.** An outage was credited for 1 to 1.5 s before it was known, whatever the dead time. And a pause that is longer than a packet's life, but shorter than the dead time, failed no link, so nothing was credited at all.

**Fix.** The credit grows with the judge's own dead time. A router that wakes after over 1 s resets each link whose packets have expired, so that the loss is an outage like any other. It does not while it lags or sees a storm, as failures would make those worse.

**Test.** `ALongDeadTime.MakesOnePauseOrCrashNoMoreThanAFailure`.

**Cost.** None at 250 ms or less. At 2000, each outage of the ration excuses 8 to 12 s. All routers need the same setting, which the manual now says.

**Second reader.** None yet.
