# old-avoid-comes-back: an `avoid` that had ended was obeyed again when all hosts booted in the past

**State:** fixed.

**How it showed.** A tester booted every host in the year 2000. An order of 5 s had 27 years left, and could not be undone.

**Cause.** An order was in force at any time before its end.

**Fix.** One that was seen to end is in force only from a minute before its date, which is the rule by which it is taken. So it is obeyed only while the mesh's time is within the span that the operator signed.

**Test.** `AnOrderThatHasEnded.StaysSoWhenAllBootInThePast`.

**Cost.** An entry on the disk says which orders have not ended.

**Second reader.** The test fails if an order is in force at any time before its end. The tester's script holds on real routers. The first fix caused [slow-clocks-suspend-an-avoid](slow-clocks-suspend-an-avoid.md).
