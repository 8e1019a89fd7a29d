# replay-after-step: an egress whose clock was stepped back delivered old packets again

**State:** fixed.

**How it showed.** Ten packets are taped. A minute later the clocks are stepped back by 90 s, and the tape is played when its time comes again. All ten were delivered twice.

**Cause.** The egress forgets a run after 40 s, as its packets have long expired. A step back makes them fresh.

**Fix.** For each ingress it keeps the ids of the runs that it has closed, in 16 ranges, and the latest of their stamps. A packet of such a run with no later a stamp is dropped. New runs have new ids, so they pass.

**Test.** `ATapedPacket.IsNotDeliveredAgainAfterTheEgressHasSteppedBack` fails without the fix, and also checks that new packets arrive.

**Cost.** A second look-up for each packet at its egress. After a step back, a run that the egress closed but the ingress still uses is refused, until the ingress leaves it or the time has passed again.

**Second reader.** By reading only: a closed run that a new packet opens again still refuses its old ones, and only packets with the ingress's tag change what is remembered. A restart between the taping and the step forgets the closed runs, which is [the known issue there](replay-after-restart.md).
