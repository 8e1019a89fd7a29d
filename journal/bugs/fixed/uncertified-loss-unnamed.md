# uncertified-loss-unnamed: loss on a link without a capacity was not named

**State:** fixed.

**How it showed.** Found by a tester. On two real routers a box dropped 3% of the datagrams of a link that carried 4 Mbit/s. With a certified capacity the link had the fault `loss`. Without one it had no fault.

**Cause.** `RateWatch::does_badly` looked only for a queue on such a link, since the router measures it by filling it, and so causes some loss itself.

**Fix.** It looks for repairs too. The fault needs over 1% of them in five seconds running, and the [pace](../open/uncertified-link.md) loses only for a moment, when it tries for more.

**Test.** `RateWatch.TellsOfLossOnALinkWithoutACapacity`, and on real routers `test_a_wire_that_loses_datagrams_at_random_is_named_and_is_not_called_full`.

**Cost.** None that was seen.

A second reader found the edited test as strict as before.
