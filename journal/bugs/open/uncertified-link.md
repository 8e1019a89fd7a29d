# uncertified-link: a full link with no certified capacity makes correct routers `lossy`

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A full link with no certified capacity still becomes `lossy` or `unstable` if its wire carries less than 1 Mbit/s: certify such links. On a busy host [one of 10 Mbit/s did too](../../runs/last-check-0.4.0-promises.md), which is not traced.

**How it showed.** Row 4 of `testbed/promises/promise-check`: eight TCP flows over wires of 10 Mbit/s gave 8 to 18 verdicts in each run, some on whole routers.

**Cause.** Nothing limits what such a link sends, and repairs come on top. They hide the loss from TCP, so it does not slow down. And without a capacity, no drop can be pleaded as overflow.

**Fix.** A wire that queues and loses, or whose queue keeps growing, is [measured](../../../docs/reference/policy.md#links-without-a-certified-capacity), and the link is shaped to what it carries, repairs included. Its router advertises a figure,
and from then on the link is audited like a certified one: drops are noted and vouched for, victims have floors, and lasting overflow makes the router `congested`.
An earlier experiment had the ingress shed TCP instead. That did nothing for UDP, and let any router throttle a route unseen.

**What was left of that.** A policer or a small buffer looked like a bad wire, and the pace took some of 25 ms of jitter for a queue. The last part of this page mends both.

**Tried.** To let loss alone set and cut the pace. A small buffer then loses 1.52% instead of half, which is still just more than a sound wire may. With 25 ms of jitter 11 seeds of 30 give a verdict, instead of 17. But a bad wire is throttled too: at a loss of 30%, which repairs had hidden entirely, streams lost 9%.
To let the pace go down to an eighth of the least figure: a wire of 0.5 Mbit/s still gave verdicts on 5 seeds of 5, now on segments. A lower figure as well would let a liar advertise away every floor.
To ignore queues of under 250 ms without loss, once there is a pace: the wire with jitter is then kept busy, but gives a verdict on 30 seeds of 30. None of these was kept.

**Test.** `AFullWire.GivesNoVerdictIfItHasNoCertifiedCapacity` fails without the fix. tests/hostile/full_wire_test.cc tries a tenfold flood, a dip, jitter, a longer way, a bad wire and a dropper.
`AFullWire.GivesNoVerdictIfItIsVeryThin` is expected to fail. Row 4 of the promise check holds.

**Cost.** Either end of an uncertified link can feign a slow wire, which nobody can tell from a real one. So [the excuse of congestion](congestion-excuse.md) is now open there too, down to the floors of 1 Mbit/s,
and a faulty far end can get its neighbour called `congested`. Promise 1 outranks promise 2 here. A certified capacity, however high, closes that.
A short, deep dip used to be repaired in full: 0.6 s at a sixth of the traffic's rate now loses a second and a half of it. The wire has a new flag, and the advertisement a new field.

**Second reader.** A tester put real routers behind `tbf`. Steady UDP [still gave `lossy`](../fixed/pace-overshoots.md), [other traffic throttled a link](pace-yields.md), and buffers of 1 to 10 ms gave `lossy` and `unstable` as before.
A measured wire that lost a fifth was found in under 10 s. No pace engaged at 1 Gbit/s, or beside up to 30 busy processes on a router's core.
A router that throttled its own wire moved a victim to its other way within 2 s; on the only way it can stay just `congested`, which now has a test. A wire of 1.3 Mbit/s that is offered 8 still becomes `lossy`.

`AMeasuredWire.IsKeptBusyAlthoughItsDelayVaries` had asserted on one seed that such a link gets no verdict, and later fixes tipped that seed. It had held by chance: with a jitter of 25 ms the link became `lossy` on 13 seeds of 30 before them, and on 11 after. The test now tries up to 20 seeds, and expects both checks to fail. On some of those seeds the stream also stops for a moment, which is a third expected failure.

A tester judged that test **not as strict**. Two checks that had to hold on its first seed, no verdict and "traffic keeps flowing", no longer must on any, and the second was passed over without a mark, which it now has. The limit of 0.2 is unchanged. It describes the system more truly, but guards less, and the bug is not mended.

**Second fix.** The pace now begins when the wire [falls behind](../../decisions/pace.md), and follows loss where no queue shows. `AWireBehindAPolicer.GivesNoVerdictAndIsKeptBusy`, `Pace.FindsTheRateOfAWireWithASmallBuffer` and `AMeasuredWire.IsKeptBusyAlthoughItsDelayVaries` fail without it. The last now asks all its checks of all 20 seeds.

**What is left.** Any lower figure than 1 Mbit/s would leave no floor at all, so the far end cannot confirm the overflow of a thinner wire. The attempt above still stands.

A second reader found the edited tests, and the model in `pace_test.cc`, as strict as before. A real wire that was policed to 400 Mbit/s for 14 s got no verdict.

**Traced.** The verdicts of `GivesNoVerdictIfItIsVeryThin` are true. In the four intervals of one summary, 1,526 packets went into `p:q:y`, and 491 were counted out of it. `lossy:p:q` itself is a verdict on that wire.
