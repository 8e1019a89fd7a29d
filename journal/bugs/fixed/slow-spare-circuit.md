# slow-spare-circuit: a link failed when its quick circuit was cut and the other was much slower

**State:** fixed.

**How it showed.** Found by a tester. A link had circuits of 1 and 130 ms, and the quick one was cut. The link "fell silent", and lost 1.7 s of traffic.

**Cause.** The round trip is measured only on circuits in use. The dead time and the time for repair ran out before the first answer could come by the spare.

**Fix.** The checks of a spare arrive, though too late to count, and so tell how much slower it is. The link waits that much longer for an answer, and for a repair: three times that lag and 120 ms, and otherwise the spread of the circuits in use. When the spare takes over, the round trip is raised at once.

**Test.** `ParallelCircuits.LoseNothingToACutOfTheQuickOneThoughTheOtherIsTooSlowToBeUsedBesideIt` tries 100 to 240 ms, cut both ways and each way. On real routers the tester's case now loses nothing, in a gap of 0.44 s.

**Cost.** If all circuits of such a link are cut, it goes down up to 0.87 s later. Fast reroute does not wait for that. A neighbour can earn the same by delaying its checks.

**Second reader.** Its script holds on real routers, with its control, and the edited tests are as strict as before.
