# stale-stamps: a pause in the middle of a turn made a sound segment `lossy`

**State:** fixed.

**How it showed.** A tester stopped a real router for 1 s in every 1.4 s, with no attacker. In 3 runs of 5 it called segments that end at it `lossy`. In the one run that was traced it lost whole seconds of its own customers' packets. A pause must count only as failed links.

**Cause.** A pause fell after the daemon had read the clock, and before it read its TUN device. All that had waited there was stamped with the earlier time, and expired at the next router. That resets no link to a neighbour that says it is behind, so no outage was credited.

**Fix.** The daemon reads the clock after each packet from the device. After a pause it first reads its socket again, which brings its time up to date.

**Test.** `test_paused_ingress.py` places a pause there with `strace`, and fails without the fix. Two such pauses gave `lossy` in 3 runs of 3 before, and lose nothing now. The tester's first case gave only `unstable` in 6 runs of 6. The simulator has no such pauses.

**Cost.** One reading of the clock for each packet that enters; it was not measured. The tester who traced it proposed the fix.

**Second reader.** Another tester held a real ingress for 1.1 s at eight reads of its device, under UDP and TCP both ways. 3 packets expired, against 1,128 before the fix; nothing was doubled or altered, and the link was no longer `unstable`.
Such pauses while it sends to its socket still cost 7% of its packets, and the link was `unstable`, but nothing was `lossy`.
