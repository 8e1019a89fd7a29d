# late-question-shifts-the-time: an ingress that is asked late tells of another time than was asked for

**State:** fixed.

**How it showed.** A tester's NOC asked a mesh in which 500 routers were dark. The ingress's turn came seconds late, and its 300 packets were left out with no warning. 0.2.0 counted them.

**Cause.** [The question carries the asker's clock](clock-step-hides-loss.md), which was read once for all routers. They are asked 128 at a time, so the wait passed for a difference of clocks.

**Fix.** The clock is read for each router, when its turn comes.

**Test.** `test_an_ingress_whose_turn_comes_late_tells_of_the_time_that_was_asked_for` in tests/e2e/test_noc_changes.py. It fails with the programs from before the fix.

**Cost.** None.
