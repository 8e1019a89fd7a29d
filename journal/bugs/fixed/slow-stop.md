# slow-stop: a stop took 26 s while the kernel's table was being read

**State:** fixed.

**How it showed.** SIGTERM came while tallyd read 200,000 routes. It ended 25.8 s later, and forwarded nothing meanwhile.

**Cause.** For each of 256 shards, the follower waited 100 ms for the stopped loop before it looked whether to stop.

**Fix.** It looks first.

**Test.** `tests/e2e/test_blocked.py -k stops_at_once`. It fails without the fix, and the case that first showed the bug passes. That case
allowed 2 s of real time. The test now slows the dump, and allows fewer than 20 waits of 100 ms to run out after the signal.

**Cost.** None.

**Second reader.** Read each other wait of that thread: all look at the stop. A stop still waits for a reload that is under way, and for a
disk that hangs.

**Second reader, of this fix.** Put the look after the wait again, and the edited test failed.
