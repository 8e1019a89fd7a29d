# raised-f: raising `max_compromised` erased evidence

**State:** fixed.

**How it showed.** At the first start with a higher f, a conviction that no longer followed was deleted as damaged, with the only copies of its accusations.

**Cause.** `Ledger::load` erased whatever it did not believe.

**Fix.** It stores such a finding's accusations as records of their own. Evidence and pardons that only the operator's key or f is against stay on the disk.

**Test.** `AConviction.ThatNoLongerFollowsAsFHasBeenRaisedLeavesItsAccusations`, the first case. Without the fix the ledger and the disk were seen to end up empty.

**Cost.** The lapsed finding stays on the disk, and each start counts it among the damaged records in its alarm.

**Second reader.** The mend held at boot. The same finding was still lost, with its accusations, if it came from a neighbour: see [mixed-f](mixed-f.md). One function now serves both.
