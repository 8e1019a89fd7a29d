# guess-drops-admissions: a mesh that boots with a wrong time forgets who is `congested`

**State:** partly fixed; the rest was not reached.
**Known issue:** If all routers boot with a time that is minutes off or more, they forget who is `congested` until they know the time, or that router overflows again.

**How it showed.** `WrongClocks.CostOnlyTime` found it.

**Cause.** An admission names its end. By a wrong clock that is past, or too far ahead, so every router drops it.

**Fix.** Its author signs it anew once it knows the time, unless it has restarted again by then.

**Test.** In `WrongClocks.CostOnlyTime` the check of the admission is expected to fail where all clocks are an hour off or more, and NTP never returns.
