# two-droppers-black-out: two silent droppers blacked a stream out for good

**State:** fixed.

**Found by** random runs, once in 3,850, and then by a tester on real routers.

**How it showed.** Two routers that were no neighbours dropped everything and kept silent. A way of correct routers was up, and the stream got nothing to the end of the run.

**Cause.** Suspicion was a sum over routers. The clean way had two innocent suspects of each bad way, and each bad way only three, so the ingress swung between the bad ones.

**Fix.** [Stretches, and a guess](../../decisions/stretches.md).

**Test.** tests/sim/regressions/two-droppers-black-out.yaml, and `OfPlainAttacksKeepsNoVictim`. The tester's script holds: 3,000 of 3,000 packets arrive, after two moves.

**Cost.** See [the results](../../decisions/stretches.md#results).
