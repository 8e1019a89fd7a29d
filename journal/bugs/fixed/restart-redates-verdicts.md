# restart-redates-verdicts: a restart moves the dates of verdicts

**State:** fixed.

**How it showed.** A tester restarted a lab's routers, and compared the page before and after. The upgrade from 0.2.0 moved a standing verdict's date 3 to 4 s later.

**Cause.** A verdict had three dates: its event's, its record's and its epoch. An answer took the first that the router still had.

**Earlier fixes.** Release 0.3.0 kept the events in a file of their own, without a sync, and stored a second date with each record for when that file failed. The date then moved by one disk write. For a verdict without blame a plain restart was enough, as the start's event took the first one's place in the file.

**Fix.** [The record's date is the only one](../../decisions/one-date.md). A record of 0.2.0 has none, and is dated by the second in which it was made, which its epoch tells: up to a second early, and then for good.

**Test.** `tests/e2e/test_verdict_dates.py`, `AVerdictsDate.*`, `ARecordsDate.*`, and `TestTheLatestRelease` in `test_upgrades.py`.

**Cost.** `spread` leaves out the last router's disk write.
