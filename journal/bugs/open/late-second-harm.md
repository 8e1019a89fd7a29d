# late-second-harm: a dropper whose victims leave is free to harm the next

**State:** tried and failed.
**Known issue:** A compromised router that drops all of a thin stream and pleads congestion is left within seconds but not excluded, so it can harm another ingress's stream half a minute later.

**How it showed.** Random runs 957825291 and 957828032 failed the check that lasting harm is excluded. Their second harm was only two packets and one, and a tester could not repeat either in the lab.
A map of five routers shows the first kind in the simulator, on three seeds of three. Two streams of 20 packets a second, begun over 30 s apart, lose 98 packets, and nothing is excluded.
If the attacker pleads a bad wire it is excluded after 9 s, and if it is silent after 24 s.

The attacker destroys all that crosses it, but nothing crosses it for most of the 30 s. A tester therefore thinks the check stricter than promise 2. The check stands.

**Cause.** A router that drops everything lets no report be drawn, so the victim leaves within 2 s for missing reports. The traces find only overflow, and missing reports begin no test copies, since full links lose reports too.
So the segment carries nothing more, and one interval's overflow is allowed as a burst.

**Tried.** [Missing reports begin test copies](late-second-harm.patch) if the route's last report named no overflow. The segment is then `lossy` 9 s after the first harm, and the test below passes.
But a dropper of all transit traffic then kept a thin route for 32.5 s in `ADropperOfAllTransitTrafficThatBlamesItsWire`, where 30 are allowed. That is one seed, and was not traced. The change was undone.

**Test.** `ADropperThatPleadsCongestion.IsExcludedWhenItFindsASecondVictimHalfAMinuteAfterTheFirstHasLeft` is expected to fail. The other run, whose attacker restarts twice and is excluded after 68 s, has no test of its own.
