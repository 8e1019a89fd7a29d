# pardon-not-waited-for: with `--despite-partition`, routers in reach were named as unconfirmed

**State:** fixed.

**How it showed.** `test_a_router_that_missed_a_pardon_learns_what_it_upholds_though_a_later_one_has_come` failed on busy cores, and in 1 run of 32 with routers paused at random. `tally pardon` named `e`, which was three links away, beside the router that was off.

**Cause.** With that flag the tool polled twice in a row and did not wait, as what lies beyond a partition will not answer. But the pardon also needs time on this side: each router stores it before it passes it on.

**Fix.** The exception is deleted. The tool waits up to 3.5 s, as it does without the flag.

**Cost.** Across a real partition the command ends 3.5 s later. The pardon is handed over as soon as before.

**Test.** `test_despite_a_partition_a_pardon_has_time_to_spread` in `test_confirmations.py`.
