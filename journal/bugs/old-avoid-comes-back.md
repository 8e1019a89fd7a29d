# old-avoid-comes-back: an `avoid` that had ended was obeyed again when all hosts booted in the past

**State:** fixed.

**How it showed.** A tester booted every host in the year 2000. An order of 5 s had 27 years left, and could not be undone.

**Cause.** An order was in force at any time before its end.

**Fix.** It is in force only from a minute before its date, which is the rule by which it is taken. So it is obeyed only while the mesh's time is within the span that the operator signed.

**Test.** `AnOrderThatHasEnded.StaysSoWhenAllBootInThePast`.

**Cost.** A mesh whose time is before an order's date does not obey that order, even one that has not truly ended.
