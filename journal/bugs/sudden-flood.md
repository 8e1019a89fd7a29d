# sudden-flood: a transit router that is sent more than it can carry gets a verdict

**State:** partly fixed; the rest was not reached.
**Known issue:** A transit router that is so slow that half of its socket's buffer holds over half a second of its work, and is suddenly sent many times what it can carry, slows its neighbours down too late: its sound links fail, and can be called `unstable`. One with `batch_ms` does not slow them down at all.

**How it showed.** Three sources flooded one relay for 15 to 18 s (`bench_relay --flood`). In 7 of 13 runs a sound link became `unstable`, or a sound segment `lossy`. Nobody was blamed.

**Cause.** Nothing told a sender that its neighbour's processor was full. The socket overflowed, repairs added to the load, trains shortened, and datagrams were given up until the link failed.

**Fix.** [Back-pressure](../backpressure.md).

**What is left.** The router asks once its socket is half full, or a datagram has waited there for 150 ms. At 1,000 packets a second against 40,000, the socket holds seconds of work by then, and
its sender gives those datagrams up. To judge by the work that waits would be sooner, but must tell a slow host from a slow router, or it takes the place of the egress's own dropping, which spares thin flows.
It would not be soon enough for that router, which spends over 100 ms on each batch.

**Test.** `test_it_does_so_in_time_even_if_its_socket_holds_seconds_of_its_work` in `test_threads.py` is expected to fail. It was the first test written for the fix.
