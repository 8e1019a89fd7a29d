# wild-mark-overflows: a damaged mark overflowed a number

**State:** fixed.

**How it showed.** The new fuzz target for the mark, under UBSan, on a seed that was written for it. Only the router's own user can write that file.

**Cause.** The clock's offset was turned from milliseconds into microseconds unchecked.

**Fix.** A mark with such an offset proves nothing.

**Test.** `fuzz.mark`, with the seed `far-offset`.

**Cost.** None.
