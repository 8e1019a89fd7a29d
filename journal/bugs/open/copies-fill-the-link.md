# copies-fill-the-link: an ingress's copies crowded out its own customers

**State:** partly fixed; the rest was tried and failed.
**Known issue:** After a short fault, the copies that an ingress sends to test a route can overfill a link of under about 20 Mbit/s that is over 70% full, and cost its customers up to a fifth of their packets for about 10 s; unless the link is filled by that ingress's traffic on that very route, in packets of one length.

**How it showed.** Found by a tester, on real processes with no attacker. A stream filled 85% of a link of 5 Mbit/s, whose wire lost half for 3 s. After it had healed the stream lost a fifth for 10 s more, and a sound router said `congested`. That breaks promise 21.

**Cause.** Copies may take 30% of a link whatever else it carries, and have the victim's class.

**Fix.** No copy of the packet's own length goes along the route that the packet has just taken, if the ingress's traffic to that egress fills over 70% of one of its links. There the packet tests all that its copy would.

**Tried.** To hold back copies on any route with such a link. That mends the case in which the victim has moved, and its new route shares the thin link. But a lying dropper behind that link was then not convicted in 70 s, on 6 seeds of 6; otherwise it is within a second. Whoever could fill a link would stop the cross-examination.
An ingress does not count other traffic on the link either, as it knows that only from notes that the suspect may have written.

**Test.** `Copies.DoNotOverfillTheOnlyWay` loses 6.6% without the fix. `Copies.DoNotOverfillALinkThatTheVictimsNewRouteShares` is expected to fail. Three of the tester's runs now lose nothing from a second after the wire heals.

**Cost.** On such a route a dropper is shown each packet of the harmed length once, and not twice.

**Second reader.** A tester's real run lost nothing from a second after the wire healed, and a fifth for 10 s without the fix. But the fix at first held back copies of any length. So a liar that drops only a rare length, and cannot be avoided, was convicted after 66 s, when the victim next sent one, in 3 real runs of 3, and after 0.1 s before the fix.
That is mended, and the real run takes 0.1 s again. `Copies.ConvictALiarThatDropsARareLengthBehindANearlyFullLink` fails without the mend.
Another tester ran that case on real routers again, and the liar was named in 0.2 s.
