# liar-steps-a-synchronised-router: one liar stepped a synchronised router whose other link was `unstable`

**State:** fixed.

**How it showed.** A tester had a patched neighbour show a false shift. The router stepped 7 times in a minute, sealed 3 of 60 epochs, and lost 61% of its packets.

**Cause.** One neighbour's word could set aside one link that has a verdict, even against the router's synchronised host and the shift of most routers.

**Fix.** Against either of those it takes more than `f` neighbours, or all. The simulator showed the same for a host whose clock is right but not synchronised, so such a clock counts as one more neighbour.

**Test.** `ALiarBesideASynchronisedRouterWhoseOtherLinkIsUnstable.StepsItNeitherByATimeNorByAShift`, and `ALiarBesideARouterWithARightClockWithoutNtp…`, which both fail before.

**Cost.** If a liar echoes a host's wrong time server, a router with at most `f` other neighbours stays with that time until its server is mended. A router whose host is not synchronised can still be stepped by more liars than it has correct neighbours, or if its clock is wrong: see [clock-lure](../open/clock-lure.md).
