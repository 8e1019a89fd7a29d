# bad-wire-then-surge: after a few seconds of a bad wire, a surge ended the routers' BGP

**State:** fixed.

**How it showed.** Found by a tester, with no attacker. A wire lost 30% for a few seconds, and later a customer surged. A small customer and the host's keepalives then lost 70 to 80%, and FRR's session dropped six times in 90 s.

**Cause.** The unexplained loss made every customer on the route *rescued*. So the surge filled the very line that [was to keep BGP apart](surge-kills-bgp.md).

**Fix.** For 10 s after a rescued customer has lost a quarter to overflow, the host's packets take the other line of victims. The small customer is mended as in [two-surges](../open/two-surges.md).

**Test.** `AClaim.EndsForASmallCustomerThatOnlyWaitsBehindASurge`. In the tester's case, run once, keepalives and the small customer lose about 2 s of the surge, and then nothing.

**Cost.** BGP's packets may be reordered once when they change lines. If surges fill both lines of victims at once, BGP shares their loss, as a small customer does in two-surges.

**Second reader.** A tester let one customer surge to two egresses by separate links, after a bad wire on the way to the first. Keepalives to the first now lose nothing after 2 s, where they lost 72%.
But those to the second lose 72%, where they lost nothing, in 2 runs of 2: the host's packets change lines for all egresses at once.
To change only for the egress of the surge was undone: another tester found that one surge then cost BGP 25 to 60% to every other peer behind that link, where this case takes two. It is listed under [two-surges](../open/two-surges.md), and has no test of its own.
At one keepalive a second those peers lost 70 to 80% for good. With the change undone they lose nothing after the first seconds of the surge.
