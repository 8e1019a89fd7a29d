# uncertified-link: a full link with no certified capacity makes correct routers `lossy`

**State:** partly fixed.
**Known issue:** A full link with no certified capacity still becomes `lossy` if its wire drops without queueing, as a policer does, or carries under 1 Mbit/s, and is used only by half if its delay varies much: certify such links.

**How it showed.** Row 4 of `testbed/promises/promise-check`: eight TCP flows over wires of 10 Mbit/s gave 8 to 18 verdicts in each run, some on whole routers.

**Cause.** Nothing limits what such a link sends, and repairs come on top. They hide the loss from TCP, so it does not slow down. And without a capacity, no drop can be pleaded as overflow.

**Fix.** A wire that queues and loses, or whose queue keeps growing, is [measured](../docs/protocol.md#the-queue), and the link is shaped to what it carries, repairs included. Its router advertises a figure,
and from then on the link is audited like a certified one: drops are noted and vouched for, victims have floors, and lasting overflow makes the router `congested`.
An earlier experiment had the ingress shed TCP instead. That did nothing for UDP, and let any router throttle a route unseen.

**What is left.** A policer looks like a bad wire. And any lower figure than 1 Mbit/s would leave no floor at all.
With 25 ms of jitter there is no verdict, but the pace takes some of it for a queue, and the wire is used only by half.

**Test.** `AFullWire.GivesNoVerdictIfItHasNoCertifiedCapacity` fails without the fix. tests/hostile/full_wire_test.cc tries a tenfold flood, a dip, jitter, a longer way, a bad wire and a dropper.
`AFullWire.GivesNoVerdictIfItIsVeryThin` and `AMeasuredWire.IsKeptBusyAlthoughItsDelayVaries` are expected to fail. Row 4 of the promise check holds.

**Cost.** Either end of an uncertified link can feign a slow wire, which nobody can tell from a real one. So [the excuse of congestion](bug-congestion-excuse.md) is now open there too, down to the floors of 1 Mbit/s,
and a faulty far end can get its neighbour called `congested`. Promise 1 outranks promise 2 here. A certified capacity, however high, closes that.
A short, deep dip used to be repaired in full: 0.6 s at a sixth of the traffic's rate now loses a second and a half of it. The wire has a new flag, and the advertisement a new field.

**Second reader.** None yet.
