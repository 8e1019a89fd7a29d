# loss-of-halves-understated: `explain` gave half the loss of full-sized packets on a long route

**State:** fixed.

**How it showed.** A tester sent packets of 1,400 bytes over eleven real routers and one full link. 55% were lost, and `explain` said 27%.

**Cause.** Such packets travelled as halves, and the ingress counted those. The queue dropped halves of different packets, which also doubled the loss.

**Fix.** There are [no halves](swapped-halves.md) any more. The tester's script now loses 25%, and `explain` says 24 to 25%.

**Test.** `AnIngressOfFullPacketsOnALongRoute.SaysWhatShareOfThemAFullLinkLoses`, in tests/hostile/large_packets_test.cc.

**Cost.** None beyond that page's.
