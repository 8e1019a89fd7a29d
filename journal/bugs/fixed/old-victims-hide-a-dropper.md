# old-victims-hide-a-dropper: a case with 256 old victims took no new one

**State:** fixed.

**Found by** a tester, on real routers.

**How it showed.** Over 256 customers had lost packets on a route. A later dropper that picked its victim by length was accused, and never convicted.

**Cause.** A full case ignored any other customer, so the copies were of old victims, with their length. The suspicion had the old date too.

**Fix.** A new victim takes the place of an old one.

**Test.** `AnInvestigation.CopiesTheLatestVictimHoweverManyWentBefore`. The tester's script holds.

**Cost.** None.
