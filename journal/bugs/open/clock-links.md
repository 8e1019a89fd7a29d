# clock-links: sound links stay down after a boot with wrong clocks

**State:** partly fixed; the rest was tried and failed.
**Known issue:** After routers boot with clocks more than about a second apart across one link of a ring, that sound link can stay down for half a minute, or until the hosts' clocks are synchronised.

**How it showed.** Row 36 of `testbed/promises/promise-check`: links stayed down for 17 s and more. In the simulator, four errors of 0.35 s round a ring kept the only link with room down to the end.

**Cause.** The ring is one island, so nobody steps. The link's two ends slew 0.2 s each, and their other neighbours hold them there.

**Fix.** Any rule that closes the gap from neighbours' clocks alone lets liars move the mesh, so it takes a second source of time. `tallyd` hands the router its wall clock while the kernel calls that synchronised.
A router that is over 0.2 s off it slews toward it, but never so far that a working link would fail. See [Clocks](../../../docs/reference/policy.md#clocks).

Row 36 was only a matter of speed, as slewing took a second for every 10 ms. So for 15 s after its boot, a router with a link that the clocks keep down slews nine times as fast, within the same 0.2 s of its other neighbours.
In 100 simulated boots of that play's mesh with such clocks, a link took over 10 s in 62 before, and in 2 after. Row 36 then held in two runs of two. To speed up all slewing in that time did no better, and moved more traffic.

**What is left.** A gap that both ends cannot close within 0.2 s of their other neighbours. Hosts whose clocks stay wrong offer no second source, and with one the ring of the test gets its link back after some 90 s.

**Test.** `RoutersThatBootWithClocksSpreadOverASecond.*` failed before. `ARingWhoseClocksErrorsAddUp.*` plays `tests/hostile/open/clock-links.yaml` with hosts that are set right after the boot. `TheOnlyRouterWithASynchronisedWallClock.StaysWithAMeshThatIsOff` guards against overdoing it.
`ARingThatBootsWithClocksWhoseErrorsAddUp.GetsItsSoundLinkBack`, in which they stay wrong, is expected to fail.

**Cost.** The quick slew can pass for a delay, and so move traffic. Whoever controls the hosts' NTP can move the mesh's time, by 10 ms a second. The systemd unit loses `ProtectClock`, which forbids even the question; `tallyd` still lacks the capability to set the clock. `PrivateDevices` now hides the hardware clock instead, and keeps the unit's rated exposure at 2.0. A tester ran that unit under systemd 252; versions 255 and 255.1 cannot bind the TUN device into it (Debian 12 has 252).

**Second reader.** Read it, and ran its tests. Nobody has tried it against a real NTP daemon.
A tester told twelve processes in a line that their hosts were synchronised, 30 s from the mesh's time. In over two minutes of slewing no packet was lost and no epoch was disputed, and then an attacker was accused as soon as without.
If one host is synchronised to another time, the differences add up along the line, by 0.2 s a hop. That did no harm at 1.4 s; more was not tried.
Another booted twelve processes six times, with clocks spread over a second. Every link was up within about 3 s, with no verdict and no split epoch.
