# early-clear-lifts-after-a-restart: a `clear` from a fast clock lifted a later verdict when its author restarted

**State:** fixed.

**How it showed.** A tester signed a `clear` 55 s ahead and handed it over. The link then failed three times. Its judge restarted, and lifted the verdict. The programs of a01601c2 keep it.

**Cause.** Such an order forgives only until its arrival, but every start took its own time for that.

**Fix.** When an order began at a router is stored beside it. A router without that entry has only the signed date to go by.

**Test.** `AnOrderToClear.ThatIsDatedAheadLiftsNoLaterVerdictAfterARestart` failed before the fix.

**Cost.** One small entry for each order in force, and one commit at its end.
