# replaced-accusation-is-forgotten: `explain` loses the accusation that led to a conviction

**State:** fixed.

**How it showed.** A tester upgraded a mesh from 0.2.0. The conviction was kept, but `explain` no longer told of the accusation that it had replaced.

**Cause.** What had ended was known only from events. Release 0.2.0 kept those in memory, and 0.3.0 in a file that a loss of power could empty.

**Fix.** The ledger never erases blame, so [answers read it there](../../decisions/one-date.md).

**Test.** `test_an_accusation_that_a_conviction_replaced_is_told_of_after_a_restart` in `test_verdict_dates.py`, and `test_old_stores_tell_of_the_blame_that_has_ended` in `test_upgrades.py`.

**Cost.** An accusation that came in the same write as the conviction is told of too.
