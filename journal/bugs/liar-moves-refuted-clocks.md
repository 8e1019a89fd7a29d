# liar-moves-refuted-clocks: one liar sets the time of routers whose disks refute their clocks

**State:** fixed.

**How it showed.** It was known when [few-know-the-time](few-know-the-time.md) was partly fixed, and is the price of that.

**Cause.** Such routers follow even one that says that it knows the time, and one such router is also enough for them to seal. The mesh returns once more than `f` hosts have NTP.

**Fix.** They still follow it, as one false time is no worse than another. But a router that has stepped seals only once more than `f` routers know that time, or all the others.
That goes for every step, or a router with an empty disk would follow the refuted ones, seal on the liar's word, and then count as knowing.

**Test.** `AMeshWhoseDisksRefuteItsClocks.SealsNoFutureEpochOnTheWordOfFRouters`, which fails before.

**Cost.** If at most `f` hosts have NTP and all the others had to step, nothing is sealed until more have, or are resumed.
