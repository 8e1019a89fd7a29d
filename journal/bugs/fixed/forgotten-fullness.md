# forgotten-fullness: raising the capacity of a full link made correct routers lossy

**State:** fixed.

**How it showed.** Found by a tester. A link was full, and the operator raised its capacity, as the guide says. In 3 runs of 6 a segment over it was then `lossy` for 10 minutes. It was `unstable` after its far end had been paused for 50 s.

**Cause.** Overflow is excused only if the far end has seen the link full, and that is read from its meter 3 s after the interval. A new capacity replaced the meter. After a pause of over 45 s, the backlog in the socket pushed the old spells out before they were read.

**Fix.** The meter outlasts a new capacity, and keeps the time for which the link was full. It keeps a number of spells, enough for 45 s, whatever their age.

**Test.** `AFullLink.GetsNothingExcludedWhenItsCapacityIsRaised` and `FullnessMeter.RemembersASpellThroughAPauseUntilItCanBeRead`.

**Cost.** A link that is seldom full may keep the 14 kB of spells that one which is always full did.

**Second reader.** A tester raised and lowered the capacity of a full link between real routers, also at one end 4 s before the other, and no segment was excluded. But when the capacity was taken out of the mesh file, the segment was `lossy` or `unstable` in 2 runs of 2.
Overflow from before that change is now excused without the far end's word, as its meter is gone (0 of 2). `AFullLink.GetsNothingExcludedWhenItsCapacityIsRemoved` fails without that.
Another tester took the capacity away at both ends at once, and at either end 15 s before the other, on real routers. No segment was excluded.
