# harm-to-another-stream: a check took one stream's harm for another's

**State:** fixed.

**How it showed.** Random run 8100406 failed with "no excuse is free: s2 still lost 5.5% through an attacker".

**Cause.** The check was wrong. By then s2 had long left the attacker, and lost its packets in the full queues of correct routers. The attacker's late harm was to stream s0, on another route.
Both streams belong to one customer, and the check matched harm by customer alone.

**Fix.** Harm counts against a stream only if it also fell on a route from that stream's ingress to its egress, or if the list of routes was cut short. So every stream that really was harmed is judged as before.
This edits a check.

**Test.** `seed-8100406` is pinned. It failed before, and holds now.

**Cost.** None.

**Second reader.** Planted a bug, that steering ignores every suspicion, and ran random scenarios 1 to 300 with the old check and the new. Both gave the same failures, among them "no excuse is free" in run 15, which holds without the bug.
