# new-link-loses-packets

**State:** not reached.
**Known issue:** Adding a link loses the traffic that moves to it, until its certificates have reached the routers further on.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The ingress takes the link once it is up, and `RouteFilter::rule_on` refuses it further on.

**Test.** [The tester's script](../../tests/finds/packets/new-link-loses-packets) is expected to fail. It has the steps.
