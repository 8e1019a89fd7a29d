# two-protocol-sevens: two builds that count differently both call themselves version 7

**State:** fixed.

**How it showed.** A tester read that 55976d29 changed the sums of summaries and not the version. Routers from before and after it would link, and could accuse a sound segment.

**Cause.** Nothing tied what routers must compute alike to the number that they compare.

**Fix.** The protocol is version 8, so this build links with neither. A test pins encrypted packets, both forms of a report, and the sums at both ends of a segment to that number. The two builds of version 7 cannot be changed; only the later one was released.

**Test.** `TheProtocolsVersion.ChangesWheneverPacketsReportsOrSumsDo` fails for a version without a recording, or whose recording differs.

**Cost.** An upgrade from 0.2.0 needs all routers restarted together.
