# drain-says-failed: a drain that had failed took effect later

**State:** fixed.

**How it showed.** `tally drain` of a paused router exited with 3. The router was drained when it resumed.

**Cause.** The order waited in the socket after the tool had given up.

**Fix.** The tool first asks for the status, and gives no order to a router that does not answer. If the router stops between the two, nobody can know whether it
will obey, and the tool now says just that. A pardon without an answer is likewise "not confirmed", and no longer "not taken".

**Test.** `test_a_drain_that_has_failed_does_not_take_effect_later` in `test_pardons.py`. It fails without the fix.

**Cost.** One more question.

**Second reader.** Read only. An order that is sent and not answered is reported as not confirmed, which is all that can be known.
