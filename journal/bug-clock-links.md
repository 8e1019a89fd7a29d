# clock-links: sound links stay down after a boot with wrong clocks

**State:** partly fixed.
**Known issue:** After routers boot with clocks more than 0.75 s apart, sound links can stay down for half a minute, and in a ring until the hosts' clocks are synchronised.

**How it showed.** Row 36 of `testbed/promises/promise-check`: links stayed down for 17 s and more. In the simulator, four errors of 0.35 s round a ring kept the only link with room down to the end.

**Cause.** The ring is one island, so nobody steps. The link's two ends slew 0.2 s each, and their other neighbours hold them there.

**Fix.** Any rule that closes the gap from neighbours' clocks alone lets liars move the mesh, so it takes a second source of time. `tallyd` hands the router its wall clock while the kernel calls that synchronised.
A router that is over 0.2 s off it slews toward it, but never so far that a working link would fail. See [Clocks](../docs/protocol.md#clocks).

**What is left.** Hosts whose clocks stay wrong offer no second source. And slewing takes a second for every 10 ms, so row 36 is not mended, and the ring of the test gets its link back after some 90 s.

**Test.** `ARingWhoseClocksErrorsAddUp.*` plays `tests/hostile/open/clock-links.yaml` with hosts that are set right after the boot. `TheOnlyRouterWithASynchronisedWallClock.StaysWithAMeshThatIsOff` guards against overdoing it.
`ARingThatBootsWithClocksWhoseErrorsAddUp.GetsItsSoundLinkBack`, in which they stay wrong, is expected to fail.

**Cost.** Whoever controls the hosts' NTP can move the mesh's time, by 10 ms a second. The systemd unit loses `ProtectClock`, which forbids even the question; `tallyd` still lacks the capability to set the clock. `PrivateDevices` now hides the hardware clock instead, and keeps the unit's rated exposure at 2.0. That unit has not been run under systemd itself; versions 255 and 255.1 cannot bind the TUN device into it (Debian 12 has 252).

**Second reader.** Read it, and ran its tests. Nobody has tried it against a real NTP daemon.
A tester told twelve processes in a line that their hosts were synchronised, 30 s from the mesh's time. In over two minutes of slewing no packet was lost and no epoch was disputed, and then an attacker was accused as soon as without.
If one host is synchronised to another time, the differences add up along the line, by 0.2 s a hop. That did no harm at 1.4 s; more was not tried.
