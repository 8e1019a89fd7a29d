# watch-repeats-after-an-outage: `tally watch` told of a verdict twice

**State:** fixed.

**How it showed.** A tester cut one router off from the NOC while a verdict began and ended. When it answered again, both lines were printed once more.

**Cause.** An echo was known only by being of the same kind as the last line printed.

**Fix.** Of a verdict that others have told of while a router was silent, only that router's last word is looked at. Dates are not compared, as a liar could choose them.

**Test.** `test_a_verdict_that_others_have_told_of_meanwhile_is_not_told_again`.

**Cost.** None.
