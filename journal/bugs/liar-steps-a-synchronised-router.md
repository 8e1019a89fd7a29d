# liar-steps-a-synchronised-router: one liar stepped a synchronised router whose other link was `unstable`

**State:** fixed.

**How it showed.** A tester had a patched neighbour show a false shift. The router stepped 7 times in a minute, sealed 3 of 60 epochs, and lost 61% of its packets.

**Cause.** One neighbour's word could set aside one link that has a verdict, even against the router's synchronised host and the shift of most routers.

**Fix.** Against either of those it takes more than `f` neighbours, or all.

**Test.** `ALiarBesideASynchronisedRouterWhoseOtherLinkIsUnstable.StepsItNeitherByATimeNorByAShift`, which fails before.

**Cost.** If a liar echoes a host's wrong time server, a router with at most `f` other neighbours stays with that time until its server is mended. A router whose host is not synchronised can still be shown a false time: see [clock-lure](clock-lure.md).
