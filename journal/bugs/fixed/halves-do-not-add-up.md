# halves-do-not-add-up: `tally show drops` called a healthy router's packets unaccounted for

**State:** fixed.

**How it showed.** Found by a tester. 301 full-sized packets crossed nine routers, and all arrived. The egress showed 301 `unaccounted`, and the ingress -301.

**Cause.** Such a packet travels as two. Links counted halves, and the two ends whole packets.

**Fix.** Two counters make up the difference: `packets_split` at the ingress, and `halves_held` at the egress.

**Test.** `test_packets_that_travel_as_halves_add_up`. The tester's case now shows 0 at both ends.

**Cost.** Two more fields in the status.

**Second reader.** A tester sent 301 full-sized packets across nine routers, and across twelve. Both ends showed 0 `unaccounted`.
