# half-rolled-change-unseen: nothing warns when only one end of a link has its new cost

**State:** not reached.
**Known issue:** If a roll-out reaches only one end of a link, the two are certified different costs. No router raises an alarm, `tally agree` passes, and `tally keygen` finds nothing to do. Only `tally diff` shows it, if it is asked.

**How it showed.** A tester's script, in [0.4.0's last check](../../runs/last-check-0.4.0-promises.md). 0.3.0 does the same.

**Cause.** The map joins the two ends' terms, and nothing compares them.

**To try.** Have each end raise an alarm when its neighbour's terms for their link have differed for some minutes, and `tally show links` say so at once.

**Test.** `test_a_link_whose_ends_are_certified_different_costs_is_noticed` is expected to fail.
