# long-dead-time: with a long dead time, one pause or crash made correct routers `lossy`

**State:** fixed.

**How it showed.** A tester set `dead_time_ms` to 2000, and stopped one router for 1.7 s. Two segments through it were `lossy` for ten minutes. Two crashes gave four verdicts.

**Cause.** An outage was credited for 1 to 1.5 s before it was known, whatever the dead time. And a pause that is longer than a packet's life, but shorter than the dead time, failed no link, so nothing was credited at all.

**Fix.** The credit grows with the judge's own dead time. A router that wakes after over 1 s resets each link whose packets have expired, so that the loss is an outage like any other. It does not while it lags or sees a storm, as failures would make those worse.
A link is reset in the same way if it is heard again after over 0.5 s of silence, and brings expired packets, unless the neighbour says that it was behind.

**Test.** `ALongDeadTime.MakesOnePauseOrCrashNoMoreThanAFailure`, and `MakesACutThatIsShorterThanItNoMoreThanAFailure`.

**Cost.** None at 250 ms or less. At 2000, each outage of the ration excuses 8 to 12 s. All routers need the same setting, which the manual now says. The reset also discards what could still have been repaired: a cut of 1.7 s lost 600 to 700 packets, where it lost 155.

**Second reader.** A tester paused and killed real routers at 2000, and none got a verdict. But one *cut* of 1.4 or 1.7 s, both ways or one, still made two or three segments `lossy`, in four runs of four: the link outlived it, and its repairs came too late.
The tester added the reset after a silence, and the same cuts now give no verdict.
Another tester read that part, and cut the first, the middle or the last link of a route of real routers for 1.3 to 1.9 s, at 1500 and 2000. None of four runs gave a verdict.
