# run-shows-no-full-link: a finished run is said to have no full link

**State:** not reached.
**Known issue:** `tally explain --run` can say that no link is full beside a heavy loss, as it reads the links' loads after the run's traffic has stopped.

**How it showed.** After a congested run, real or simulated: "No link is full. Customers now lose 49.3% of their packets". d0ea2076 says the same.

**Cause.** By reading: a run's last statuses are taken once its packets have drained. The load has faded by then, but the share that is lost has not.

**Tried.** Nothing. The run's samples would have the loads.

**Test.** `test_a_run_that_ends_with_a_full_link_is_said_to_have_one` is expected to fail.
