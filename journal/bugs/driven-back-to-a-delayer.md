# driven-back-to-a-delayer: a thin route goes back to a router that delays it, and stays

**State:** not reached.
**Known issue:** A route of a few packets a second can go back to a router that delays it by 0.4 s and calls itself `congested`, and stay there for 50 s or more, though a clean way exists.

**How it showed.** In random seed 91003314, on a ring, and on none of five other seeds of it. The route shuns the attacker at 8 s, goes back at 28 s, and is still there when the run ends at 80 s.

**Cause.** Traced only in part. A bucket goes back to what it shuns if its detour loses packets, and then stays for 30 s. These wires lose 1%, in bursts of five, and without that the scenario holds.
Why the route does not leave after those 30 s, or [for the delay](slow-from-the-first-packet.md), was not found.

**Tried.** Nothing.

**Test.** The line of `seed-91003314` in `tests/sim/expected-failures.txt`.
