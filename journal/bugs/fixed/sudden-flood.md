# sudden-flood: a transit router that was sent more than it could carry got a verdict

**State:** fixed.

**How it showed.** Three sources flooded one relay for 15 to 18 s (`bench_relay --flood`). In 7 of 13 runs a sound link became `unstable`, or a sound segment `lossy`. Nobody was blamed.

**Cause.** Nothing told a sender that its neighbour's processor was full. The socket overflowed, repairs added to the load, trains shortened, and datagrams were given up until the link failed.

**Fix.** [Back-pressure](../../decisions/backpressure.md). That came too late for a router of 1,000 packets a second that was sent 40,000: its socket held seconds of work by then. It now [discards such a backlog](../../decisions/backpressure.md#a-sudden-flood).
A router with `batch_ms` does neither, as it has no steady rate: see [collapse-at-640](../open/collapse-at-640.md).

**Test.** `test_it_does_so_in_time_even_if_its_socket_holds_seconds_of_its_work` in `test_threads.py`. It was the first test written for back-pressure, and has only lost its mark.
