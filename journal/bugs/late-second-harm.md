# late-second-harm: a dropper whose victims leave is free to harm the next

**State:** fixed.

**Who found it.** Random runs.

**How it showed.** Random runs 957825291 and 957828032 failed the check that lasting harm is excluded. Their second harm was only two packets and one, and a tester could not repeat either in the lab.
A map of five routers shows the first kind in the simulator, on three seeds of three. Two streams of 20 packets a second, begun over 30 s apart, lose 98 packets, and nothing is excluded.
If the attacker pleads a bad wire it is excluded after 9 s, and if it is silent after 24 s.

The attacker destroys all that crosses it, but nothing crosses it for most of the 30 s. A tester therefore thinks the check stricter than promise 2. The check stands.

**Cause.** A router that drops everything lets no report be drawn, so the victim left within 2 s for missing reports. The traces found only overflow, and missing reports began no test copies, since full links lose reports too.
So the segment carried nothing more, and one interval's overflow is allowed as a burst.

**Fix.** Missing reports begin test copies if the route's last report named no overflow. In that map the segment is `lossy` 9 s after the first harm.
The second ingress still loses its first 3 s, as its own segment is another one. That is `lossy` 22 s later.

**Test.** `ADropperThatPleadsCongestion.IsExcludedWhenItFindsASecondVictimHalfAMinuteAfterTheFirstHasLeft`, which was expected to fail. The two random runs were not run again.

**Cost.** A route that goes silent with no warning gets up to 1,500 copies, on at most 30% of a link. A dropper that first owns up to some overflow gets none, as before: see [congestion-excuse](congestion-excuse.md).
