# upheld-shown-unproven: after f was raised, `tally` denied a conviction that every router obeyed

**State:** fixed.

**How it showed.** Found by a tester. y was convicted by three witnesses, a pardon upheld that, and `max_compromised` went from 2 to 3. All seven routers kept the conviction.
Asked through f sockets or fewer, `tally` called it `unproven`, and refused to pardon y.

**Cause.** Routers judge [an upheld conviction](../open/raised-f-lifts.md) by the f of its own certificates. The tool still went by the latest.

**Fix.** It makes the same exception, for a conviction that is upheld by a pardon which a router has shown.

**Test.** `test_pardons.py -k once_f_is_raised` fails without the fix.

**Cost.** None.

**Second reader.** A tester ran the first case again on real processes. The conviction was shown as proven, its evidence verified, and the pardon went through one socket.
