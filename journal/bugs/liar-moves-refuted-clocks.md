# liar-moves-refuted-clocks: one liar sets the time of routers whose disks refute their clocks

**State:** partly fixed; the rest was not reached.
**Known issue:** If a liar claims the wrong time with which some correct hosts have booted, and they and the liars are more than `f`, routers that step to that time seal by it, though no synchronised clock bears it out.

**How it showed.** It was known when [few-know-the-time](few-know-the-time.md) was partly fixed, and is the price of that.

**Cause.** Such routers follow even one that says that it knows the time, and one such router is also enough for them to seal. The mesh returns once more than `f` hosts have NTP.

**Fix.** They still follow it, as one false time is no worse than another. But a router that has stepped seals only once more than `f` routers know that time, or all the others.
That goes for every step to the time of others, or a router with an empty disk would follow the refuted ones, seal on the liar's word, and then count as knowing.

**Test.** `AMeshWhoseDisksRefuteItsClocks.SealsNoFutureEpochOnTheWordOfFRouters`, which fails before.

**Cost.** If at most `f` hosts have NTP and all the others had to step, nothing is sealed until more have, or are resumed.

**Second reader.** Ran seven real routers with `f` = 2. Some booted a day ahead behind a cut, and one of those was resumed, in place of a liar. The others booted an hour behind.
With two ahead, the other five followed and sealed nothing, also after three of them restarted or lost their disks. With NTP at three hosts, all seven sealed by the true time within 45 s.
The rule at first also covered a step past seconds that are proven sealed, so `AMeshThatGoesBackTwelveMinutesAndKeepsOneDisk` never sealed again. No liar chooses that time, so it now counts as the host's own.

**What is left.** With three ahead, all seven sealed a day ahead on the word of one. One router is enough to bear out a host's own clock, and that host then counts as knowing. `SealsNoFutureEpochOnTheWordOfOneWhoseTimeFHostsShare` shows it, and is expected to fail.
To count only those that know at first hand would keep every router that steps from sealing, in a running mesh with at most `f` synchronised hosts. By reading, a liar could also add witnesses by replaying the old advertisements of neighbours that are down.
