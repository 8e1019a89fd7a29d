# uncertified-loss-unnamed: loss on a link without a capacity is not named

**State:** not reached.
**Known issue:** A link with no certified capacity that loses datagrams at random, or behind a policer, gets no `loss` fault, so it raises no alert until it is `lossy`: certify such links.

**How it showed.** On two real routers a box dropped 3% of the datagrams of a link that carried 4 Mbit/s. With a capacity of 98 Mbit/s the link had the fault `loss`. Without one it had no fault and no verdict in 25 s.
Behind a policer it became `lossy`, again with no fault. d0ea2076 does the same.

**Cause.** `RateWatch::does_badly` looks only for a queue on such a link.

**Tried.** Nothing. The router measures such a link by filling it, so some of its loss is the router's own doing, and a rule must tell that apart.

**Test.** `RateWatch.TellsOfLossOnALinkWithoutACapacity` is expected to fail.
