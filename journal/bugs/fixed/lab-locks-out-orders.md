# lab-locks-out-orders: `tally avoid` and `tally clear` wait for two minutes in a running lab, and then fail

**State:** fixed.

**How it showed.** A tester's script for another bug stopped at its `tally clear`, once the operator's folder had its lock. No release had this.

**Cause.** A lab's folder is also its operator's folder. The lab held a lock on that very folder for as long as it ran, to keep a second lab out.

**Fix.** The lab locks a file of its own in it.

**Test.** `test_the_operator_can_give_an_order_in_a_lab_that_is_up`. It fails without the fix.

**Cost.** None.
