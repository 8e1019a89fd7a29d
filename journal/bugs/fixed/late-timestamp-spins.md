# late-timestamp-spins: a late timestamp keeps an idle router spinning for ever

**State:** fixed.

**How it showed.** A tester stalled an edge's wires for a second, while sends failed. The idle router then used over a core.

**Cause.** A transmit timestamp came late into the error queue of the socket on which the loop sleeps, after sending had moved to other sockets. Nothing read it, so that socket was always ready.

**Fix.** Whenever another socket is being timed, each turn empties that queue.

**Test.** `Departures.LeaveNoHeaderOnTheWatchedSocketOnceAnotherIsAsked`. It fails with the fix taken out.

**Cost.** One system call in each turn of an edge that sends from other sockets, as with `source_ports`.

**Second reader.** The edited test only passes the new argument, and is as strict.
