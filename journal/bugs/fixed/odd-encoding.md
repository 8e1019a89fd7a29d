# odd-encoding: an attacker made the evidence against itself invalid

**State:** fixed.

**How it showed.** A liar wrote one tag of its statements in two bytes. Routers convicted it, and `tally-verify` called the file invalid.

**Cause.** The routers' parser and the checker's read unusual encodings differently.

**Fix.** Routers take a statement or summary only if encoding it again gives the same bytes, and no message that nests more than 16 deep. Anything else is silence.

**Test.** `ALiarThatEncodesItsStatementsOddly.*` (the first case) and `ALiarThatNestsUnknownGroupsInItsStatements.*`. Each was seen to fail without its part of the fix.

**Cost.** An accusation in such an encoding that an older version has stored stops counting at the first start, with an alarm, and so does a finding that needs it. Their bytes stay on the disk. No correct router signs one,
and to obey it would split the mesh, as a router with an empty disk would refuse it.

**Second reader.** Tried unknown fields, which survive encoding again: every field number with a wrong wire type, the highest number, and nested groups. With exactly 100 nested groups the routers convicted and the
checker said "damaged". The limit on depth mends that.

Another tried an older disk. One odd statement erased a whole finding, and with it the only copies of its sound accusations. Those are now kept and obeyed: `AConviction.WithOneOddlyEncodedStatement*` failed before.

A third read that mend, and found no fault.
