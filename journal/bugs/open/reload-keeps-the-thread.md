# reload-keeps-the-thread: a reload that gives every core to packets keeps the control thread, and its cost

**State:** not reached.
**Known issue:** A reload that raises `threads` to the number of cores keeps the control thread until a restart. A control thread with no core of its own has cost 28% of the throughput.

**How it showed.** [The check from outside](../../runs/last-check-0.4.0-outside.md) of 0.4.0. The cost was not measured after a reload.

**Cause.** `has_core_for_control` is asked only at the start.

**To try.** End the thread at such a reload, or refuse it as one that needs a restart.

**Test.** `test_a_reload_that_gives_every_core_to_packets_ends_the_control_thread` is expected to fail.
