# thin-circuit-flaps: a thin circuit beside a wide one was reported as down under load

**State:** fixed.

**How it showed.** Found by a tester. A link had circuits of 1,000 and 2 Mbit/s, and one TCP flow of 320. With no fault, the router logged `circuit_down` up to five times in 20 s.

**Cause.** Trains are sized by the whole link's rate, and one circuit got all of a train. 64 KB hold 2 Mbit/s for a quarter of a second, so its checks came too late.

**Fix.** If a train would hold the circuit whose turn it is for over 10 ms, each of its datagrams takes a circuit by itself. The far end already joins pieces in any order.

**Weighed.** To size trains by the thinnest circuit would take them from the wide one. To keep them off a thin circuit would put its share on the others, beyond their capacity.

**Test.** `AThinCircuitBesideAWideOne.StaysUpUnderLoad`. The tester's case holds on real routers.

**Cost.** Such a train is sealed by the router's own thread, and joined piece by piece. In the tester's case that is about one train in ten.

**Second reader.** Its script holds on real routers, with its control, and the edited tests are as strict as before.
