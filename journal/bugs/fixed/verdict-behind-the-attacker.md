# verdict-behind-the-attacker: routers behind an attacker did not learn that it is `lossy`

**State:** fixed.

**How it showed.** docs/limits.md admitted it, and the test below showed it on seeds 1 to 6.

**Cause.** Only the upstream end judges loss, and the attacker passes on no record.

**Fix.** The attacker must pass on summaries, or be debited at both ends. So a summary says whether its signer holds the segment `lossy`, and the other end gives its own verdict if none has come 6 s later (`audit/hearsay.h`).
A liar gains nothing: it could have that verdict, on a segment that holds itself, by not answering.

**Test.** `ADropperThatBlamesItsWire.IsExcludedByTheRoutersBehindItToo`, which was expected to fail. Its scenario is `tests/sim/regressions/verdict-behind-the-attacker.yaml`.

**Cost.** Two bytes in such a summary.

**Second reader.** A tester ran the scenario on real processes: the segment was excluded everywhere after 24 s. In 80 random simulations with attackers that call every segment `lossy`, one run failed, as it does without the fix.
The test bed's attacker keeps that word out of its summaries. Without that, two `FramesNoOne` tests see verdicts, all on segments that begin at the attacker and that its own core has found; so the change hides no framing.
The hostile tests' rogue does the same. A tester took that out, and `AnAskerThatMakesCorrectRoutersBusy.*` then saw one verdict, on a segment that begins at the rogue, by the rogue's own word.
