# outage-ends-inquiry: an outage of some seconds saved an attacker from conviction

**State:** fixed.

**How it showed.** Found by a tester. The egress crashed for 10 s just after the first accusation, or the ingress was cut off. The attacker was never named.

**Cause.** A cross-examination ended after 6 s without a route. The accused link carried nothing that could open it again.

**Fix.** It is kept while a suspect with copies left stands in an accusation, and its time does not run while the egress is out of reach. Meanwhile it gives way to any other.
The test then showed a second cause: with no reports there are no traces, so summaries made the attacker `lossy`, and copies never crossed what is lossy. Now they do, for a suspect that is accused.

**Test.** `AnOutageAtTheFirstAccusation.OnlyPutsOffTheConviction`, in `tests/hostile/forgetting_test.cc`.

**Cost.** Searches for routes every 2 s while it waits.

**Second reader.** A tester killed the egress or cut off the ingress for 10 s and for 60 s, and paused the ingress for 10 s, on twelve processes. Each time the dropper was convicted within 3 s of the return, and nobody else.
