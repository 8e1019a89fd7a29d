# second-offence-is-not-named: after a pardon, the next liar at that hop was only accused

**State:** fixed.

**Found by** a tester, on real routers.

**How it showed.** An alterer was convicted in 0.6 s, and pardoned. It altered again, and was never convicted. Nor was its neighbour, in its place.

**Cause.** A route's case lasts a day, and still said that the trouble at that hop was proven. The report of a forged packet began a pause of 4 s, and the accusation that followed was no news, so no copies were sent.

**Fix.** A case is proven only while its route is barred.

**Test.** `AnInvestigation.SuspectsALiarAgainAfterItsPardon`. The tester's script holds: both are named in 0.5 s.

**Cost.** None.
