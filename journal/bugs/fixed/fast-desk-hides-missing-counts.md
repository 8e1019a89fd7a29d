# fast-desk-hides-missing-counts: a fast clock at the desk hid that counts were missing

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** An ingress had lost its counts. Asked from a host whose clock was two hours fast, `explain --customer` said that the customer had sent nothing, with status 0.

**Cause.** The router moves the question to its own clock. The tool compared the router's `kept_from` with the time that it had asked for, by its own.

**Fix.** The answer has the moved time, and the tool compares with that. A router of 0.4.0 does not give it, and is read as before.

**Test.** `test_a_desk_whose_clock_is_fast_is_told_that_counts_are_missing`.

**Cost.** None.

**Tried by a tester.** The change was read, and its script holds on real routers.
