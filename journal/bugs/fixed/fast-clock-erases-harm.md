# fast-clock-erases-harm: an ingress that booted days ahead forgot who was hurt

**State:** fixed.

**How it showed.** A tester booted an ingress and its neighbour two days ahead behind a cut, and then with the right time. `tally explain` no longer named a convict's victim.

**Cause.** `HarmBook` dropped what was a day old as soon as the router forwarded, though its time was a guess.

**Fix.** Harm ages only while [the time is known](../../decisions/knowing-the-time.md).

**Test.** `AnIngressThatBootsDaysAheadBehindACut.StillKnowsWhoWasHurt`. It fails with the fix switched off.

**Cost.** A router that does not know the time may show harm that is over a day old.
