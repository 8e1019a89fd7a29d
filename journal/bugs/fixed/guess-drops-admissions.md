# guess-drops-admissions: a mesh that boots with a wrong time forgets who is `congested`

**State:** fixed.

**How it showed.** `WrongClocks.CostOnlyTime` found it.

**Cause.** An admission names its end. By a wrong clock that is past, or too far ahead, so every router drops it.

**Fix.** Its author signs it anew once it knows the time, unless it has restarted again by then.

**Test.** In `WrongClocks.CostOnlyTime` the check of the admission is expected to fail where all clocks are an hour off or more, and NTP never returns.

**Second fix.** No date ends an admission from the disk until the time is known, or the router has run for 5 minutes, which is the longest that one can have left. Meanwhile it holds up no version that fits the guessed time. That check now holds.

**Cost.** After a long power cut, a mesh that does not know the time shows old admissions for up to 5 minutes.

**A second reader** saw that test fail without the fix.
