# doubled-after-a-pause: after a long pause, packets are delivered a second time

**State:** fixed.

**How it showed.** A tester paused an ingress and a transit router together for 45 s. Seven or eight packets arrived again.

**Cause.** A notice of silence waited out the pause, and the ingress then resent packets that were 45 s old under fresh stamps. The egress had forgotten their run after 40 s.

**Fix.** No packet is resent once it is older than any packet may live, which is 3 s. The egress remembers a run, and its resends, for 20 s at least.

**Test.** `TheRecentPackets.AreNotRepeatedAfterALongPause`. It fails with the fix taken out.

**Cost.** None.
