# hung-events-file-blocks-the-stop: SIGTERM does not end a router whose events file blocks

**State:** fixed.

**How it showed.** A tester made `events` a pipe, and ended its reader. The router still ran 30 s after SIGTERM.

**Cause.** Stopping waits for every thread that writes: events, customers' counts, the store and routes. None of those waits had a bound.

**Fix.** One deadline covers the whole stop. After 15 s the router logs that a write hangs, and ends. Whatever was confirmed is on the disk by then.

**Test.** `test_sigterm_ends_a_router_whose_events_file_blocks`. It fails with the earlier programs.

**Cost.** A disk that takes over 15 s costs the last events and counts, as a kill would.
