# pace-cycles: the pace of a thin wire with a deep buffer never settled

**State:** fixed.

**How it showed.** Found by a tester. Real routers sent steady UDP at three times the rate of an uncertified wire, of 3 Mbit/s with a buffer of 100 ms or of 4 with 200 ms. Every 2.5 s the buffer overflowed, and the link became `lossy` in 7 runs of 8.

**Cause.** A deep queue gives a deep cut, and the [14 gentle rounds](pace-overshoots.md) make up only for a shallow one. So the pace passed the wire's rate at full speed, which gave the next deep queue.

**Fix.** Growth also stays gentle until the pace is a fifth above what the wire carried at the last cut. That is where 14 rounds end after a shallow cut.

**Test.** `Pace.SettlesOnAThinWireWithADeepBuffer` fails without the fix. Four of the tester's runs now give only `congested`, and next to no repairs after the first seconds.

**Cost.** After a deep cut a wire that has room again is found so up to 30 rounds later. In simulation a dip of 0.6 s cost a stream 11.4% of its run, where it cost 9.7%. With 25 ms of jitter, 17 seeds of 30 give a verdict, and 16 did.

**Second reader.** A tester ran real routers before and after the fix on four wires, of 2 to 10 Mbit/s with buffers of 100 to 400 ms. After it none became `lossy`, repairs all but ended after two seconds, and each wire delivered 13 to 48% more of the surge.
`overfill` computes the same as before at its default rate, so the older test is as strict. No far end that lies in its receipts was tried.
