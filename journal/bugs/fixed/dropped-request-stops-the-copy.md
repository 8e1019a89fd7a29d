# dropped-request-stops-the-copy: an owner waited for ever for one answer

**State:** fixed.

**Found by.** A tester, by reading.

**How it showed.** A request or an answer is dropped while a disk hangs. The owner then sent that holder nothing until the link went down.

**Cause.** `CopyOwner` had no timeout.

**Fix.** A round asks again if 50 s have passed. The repeat has no page, and the same number, so an answer that is only slow still counts. With a new number, a large page on a thin link would never have been accepted.
The next neighbour is used after those 50 s too, in place of 100.

**Test.** `ACopy.GoesOnAfterARequestWasDropped`.

**Cost.** A few bytes a minute to a silent holder.

**Tried by a tester.** The change was read, and holders were restarted and wiped at random with no loss. No request was dropped on purpose.
