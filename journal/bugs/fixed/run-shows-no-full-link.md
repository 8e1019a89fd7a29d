# run-shows-no-full-link: a finished run was said to have no full link

**State:** fixed.

**How it showed.** After a congested run, real or simulated: "No link is full. Customers now lose 49.3% of their packets". d0ea2076 says the same.

**Cause.** A run's last statuses are taken once its packets have drained. The load has faded by then, but the share that is lost has not. A live mesh showed the same just after a surge.

**Fix.** A status says how long ago each link overflowed. If none is full now, `tally explain` names those that were in the last 32 s. To read the run's samples instead would have left the live answer wrong.

**Test.** `test_a_run_that_ends_with_a_full_link_is_said_to_have_one` has lost its mark, and also demands the link's name.

**A second reader** found its test's run unchanged. It has lost its mark, and gained a check.
