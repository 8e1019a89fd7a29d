# restored-ingress-goes-dark: an ingress that was resumed from a snapshot got nothing through for as long as that was old

**State:** fixed.

**How it showed.** A tester put back a real ingress that had been off the network until its sessions ended, so nobody noticed. With all links up and no alarm, its stream got nothing for 12 s, and for 31 s with an older snapshot.

**Cause.** It used its run ids and sequence numbers again, and the egress dropped the packets as repeats.

**Fix.** The egress's report then covers packets that the ingress does not remember sending. On such a report it ends the run, and draws new ids with the clock mixed in. An egress that lies can end only runs to itself, as it could by naming another boot.

**Weighed.** To end all runs after every long pause would give up the pending packets of each plain pause, and miss a clock that goes back too.

**Test.** `ARouterThatIsResumedFromASnapshot.IsHeardByItsEgressAsSoonAsItsLinkIsUp` fails without the fix.

**Cost.** One comparison for each report. The packets that leave before the first report is back are still lost.

**A tester** found that [a forged number could end runs too](forged-number-ends-the-run.md), which is fixed. The script holds on real routers after that.
