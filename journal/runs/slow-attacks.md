# The five slow attacks

The suite leaves out five tests of `tests/hostile`, which take minutes or measure real time. [They run before a release](../../CONTRIBUTING.md#slow-attacks).

## At 0d33c3a5

Built without the compiler's profile, and run two at a time on three cores of a busy host. **19 of the 20 cases passed, and one missed its limit on CPU.** Three seeds each, where a test has them.

| test | under attack | its control |
|---|---|---|
| `UnsignedOffers`, of which only the control is disabled | | passed |
| `JunkReports` | 0.057 cores with bitmaps, and 0.008 if the reports are large. The limit is 20 times the control | 0.042 cores |
| `AnIngressThatUsesEverySegmentThroughOneLink` | nothing sound excluded, and no loss | the same |
| `ANeighbourThatSendsEachPacketOnANewRoute` | passed. 157,000 segments, polls of 21 to 27 ms at the end, and 1.1 GB for all routers | 2 segments, 1 ms |
| `AnIngressThatMakesEveryEgressAskAboutIt` | The chain's last router took 6.7, **15.6** and 5.0 s, where 10 are allowed. No false verdict, failed link or loss | 0.5 to 0.6 s |

**The miss.** That figure is the elapsed time of the router's steps (`Machine::step`), so it includes any time in which its thread waits for a core. The tester had three compilers running on the same cores, at a higher priority,
and the case took 320 s where the other seeds took 109 and 147 s. It was repeated once, unchanged, with the compilers ended: 4.3 s, in a run of 93 s.
