# clock-links: sound links stay down after a boot with wrong clocks

**State:** open.
**Known issue:** After routers boot with clocks more than 0.75 s apart, sound links can stay down for half a minute, and in a ring for good.

**How it showed.** Row 36 of `testbed/promises/promise-check`: links stayed down for 17 s and more. In the simulator, four errors of 0.35 s round a ring kept the only link with room down to the end.

**Cause.** The ring is one island, so nobody steps. The link's two ends slew 0.2 s each, and their other neighbours hold them there.

**Tried.** Not yet attempted. Any rule that closes the gap from neighbours' clocks alone lets liars move the mesh, so it takes a second source of time. The lead: `tallyd` hands the router its wall clock while the kernel calls that synchronised, and the router slews toward it.

**Test.** `ARingThatBootsWithClocksWhoseErrorsAddUp.GetsItsSoundLinkBack` is expected to fail. On seeds 1 to 6, 88% is still lost 70 s after the boot. Its scenario is `tests/hostile/open/clock-links.yaml`.
