# liar-moves-refuted-clocks: one liar sets the time of routers whose disks refute their clocks

**State:** not reached.
**Known issue:** If no router in a partition knows the time, and most have booted with clocks from before their first seals, one compromised router can set any time there, and get future epochs sealed.

**How it showed.** It was known when [few-know-the-time](few-know-the-time.md) was partly fixed, and is the price of that.

**Cause.** Such routers follow even one that says that it knows the time, and one such router is also enough for them to seal. The mesh returns once more than `f` hosts have NTP.

**What is left to try.** They could follow it, but seal only once more than `f` routers know that time.

**Test.** `AMeshWhoseDisksRefuteItsClocks.SealsNoFutureEpochOnTheWordOfFRouters` is expected to fail.
