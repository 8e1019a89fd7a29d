# new-link-long-outage

**State:** not reached.
**Known issue:** With large certificates and slow links, adding a link cuts the traffic that moves to it for 3 s.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** As for new-link-loses-packets: a certificate needs three crossings of each link, and packets outrun it.

**Test.** [The tester's script](../../tests/finds/packets/new-link-long-outage) is expected to fail. It has the steps.
