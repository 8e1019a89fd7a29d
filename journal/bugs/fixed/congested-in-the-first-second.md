# congested-in-the-first-second: neighbours that had seen it all "had nothing to say"

**State:** fixed.

**How it showed.** Three tests of `test_congested.py` failed now and then. In the run that was traced, the routers started 0.08 s into a second, and the verdict came 0.8 s later.

**Cause.** `tally explain` hears a neighbour only if it has run since before the verdict, whose date is rounded down to a whole second. So it took these for younger than the verdict.

**Fix.** It goes by the end of that second.

**Test.** `test_congested.py -k within_the_second` forces the case, and fails without the fix. It also shows that a neighbour that started after that second is still not heard. Those three are unchanged, and meet the case only by chance.

**Cost.** A neighbour that started under a second after the verdict is heard too.

**Second reader.** A tester found that to have run since before the verdict [is not enough](restarted-feeder-is-heard.md).
