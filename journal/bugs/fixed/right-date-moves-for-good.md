# right-date-moves-for-good: an hour of wrong time changed a conviction's date for ever

**State:** fixed.

**Found by.** A second reader, on real routers. It came with the fix for [events-keep-a-wrong-date](events-keep-a-wrong-date.md), and was never released.

**How it showed.** A router was convicted. The time server went an hour back, and the mesh followed. The hosts were switched off, and one came back with the right time. It dated the conviction an hour early.

**Cause.** Each step overwrote the dates in `verdict_events`. Only the process that had seen the step could undo it.

**Fix.** The file also keeps, as `given`, the date that a known time gave, and that never changes. A later start shows it, unless it lies after that start, or would put the verdict's end before its beginning.

**Cost.** While the mesh keeps a wrong time, dates are still shown by that time, as harm is. A date that a wrong time server gave comes back after a restart, as a router cannot tell which of two servers was right.
If a verdict ends during a wrong time that is behind, and the router restarts before that is put right, both ends keep the wrong time, so that they stay in order.

**Since then** [no date moves at all](../../decisions/one-date.md), and that file is gone.

**Test.** `test_a_conviction_keeps_its_date_through_a_wrong_time_and_a_reboot` in `test_host_clocks.py`.
