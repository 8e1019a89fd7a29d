# planes-apart-fail-more: with a late control thread, attackers stop seals and streams more often

**State:** not reached.
**Known issue:** If what crosses between the planes waits for up to 50 ms, more random runs stop sealing, or lose a stream for 4 to 6 s. The suite's random runs keep the planes together, but for their checks of blame.

**How it showed.** [The control thread's trials](../../decisions/control-thread.md) had five seeds that fail only with the planes apart. Run 158 seals nothing in its last 20 s on 4 seeds of 8 apart, and on 1 of 8 together. Its longest gaps are 17 to 42 s apart, and 17 to 31 s together.

**Cause.** Not traced. So few runs do not rule out chance, and the delay may only lengthen [the stop that late records cause](late-records-worse.md).

**To try.** Run each random scenario both ways, and compare the counts on some thousands.

**Test.** `test_routers_go_on_sealing_with_their_planes_apart` tries seeds until one shows it, and is expected to fail. It shows the stop, and not that it is more frequent.
