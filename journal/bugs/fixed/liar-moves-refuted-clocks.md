# liar-moves-refuted-clocks: one liar sets the time of routers whose disks refute their clocks

**State:** fixed.

**In the end** [only a router's own host, or the operator, bears out the time](../../decisions/the-operators-word.md). A liar still steers such clocks, but nothing is sealed on its word.
`SealsNoFutureEpochOnTheWordOfOneWhoseTimeFHostsShare` was the expected failure. Each host without NTP needs its own `tally resume`, which is the price that the argument below had refused. The rest of this page is about the witnesses that were deleted.

**How it showed.** It was known when [few-know-the-time](../open/few-know-the-time.md) was partly fixed, and is the price of that.

**Cause.** Such routers follow even one that says that it knows the time, and one such router is also enough for them to seal. The mesh returns once more than `f` hosts have NTP.

**Fix.** They still follow it, as one false time is no worse than another. But a router that has stepped seals only once more than `f` routers know that time, or all the others.
That goes for every step to the time of others, or a router with an empty disk would follow the refuted ones, seal on the liar's word, and then count as knowing.

**Test.** `AMeshWhoseDisksRefuteItsClocks.SealsNoFutureEpochOnTheWordOfFRouters`, which fails before.

**Cost.** If at most `f` hosts have NTP and all the others had to step, nothing is sealed until more have, or are resumed.

**Second reader.** Ran seven real routers with `f` = 2. Some booted a day ahead behind a cut, and one of those was resumed, in place of a liar. The others booted an hour behind.
With two ahead, the other five followed and sealed nothing, also after three of them restarted or lost their disks. With NTP at three hosts, all seven sealed by the true time within 45 s.
The rule at first also covered a step past seconds that are proven sealed, so `AMeshThatGoesBackTwelveMinutesAndKeepsOneDisk` never sealed again. No liar chooses that time, so it now counts as the host's own.

With three ahead, all seven sealed a day ahead on the word of one. One router is enough to bear out a host's own clock, and that host then counted as knowing.

**Second fix.** A router whose clock is borne out by too few advertises `VOUCHED` in place of `KEPT`, also after a restart. Such routers count toward the `f` + 1 only if most of the mesh knows the time, so one `tally resume` still does where most clocks are right.
A step past proven seals counts as the host's own only if the host's clock lies among those seals. In the simulator, one router had led the others into seals of a day ahead, and all nine then sealed beyond them.
`SealsNoFutureEpochOnTheWordOfOneWhoseTimeFHostsShare`, `NorDoesItOnceThoseHostsHaveRestarted` and `AMeshThatHasSealedInTheFuture.IsNotLuredPastThoseSealsByOneRouter` fail before. In `…OnTheWordOfFRouters` both of the two are now resumed, as both may lie.
It costs this: with at most `f` synchronised hosts, and wrong clocks at half of the mesh, those routers seal only once `f` + 1 are resumed. A vouched router walks its map once a second.

**Why the rest stays.** A liar advertises just what a router does whose host has NTP. A host that boots with that router's time seals in both cases or in neither. If in neither, a mesh with one time server, or one `tally resume`, seals nothing after a power cut.
The second check of `…OnTheWordOfOneWhoseTimeFHostsShare` shows it, and is expected to fail. By reading, a liar could also add witnesses by replaying the old advertisements of neighbours that are down.

Another second reader checked both edited tests. The check that was expected to fail must now hold, for six routers in place of one, and the one that is now expected to fail is new. On five real routers without NTP, one `tally resume` still started the seals: with right clocks, with one or two wrong, and with all an hour behind.
