# next-order-swallows-a-clear: a `clear` lifted nothing if another order about the same link followed at once

**State:** fixed.

**How it showed.** A tester ran `tally clear a b && tally avoid a b --undo`. Both were confirmed, and the verdict stood.

**Cause.** A router kept only the latest order about a subject, and acted on it once a second.

**Fix.** It keeps and passes on the latest `clear` too, and applies it until its end.

**Test.** `AnOrderToClear.IsCarriedOutThoughAnotherOrderFollowsAtOnce`, also with the verdict's authors away or restarting.

**Cost.** A second entry on the disk for such a subject.

**Second reader.** The test fails if a replaced `clear` is not applied. The fix caused [rotation-revives-an-avoid](rotation-revives-an-avoid.md).
