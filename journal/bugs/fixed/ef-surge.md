# ef-surge: one customer's expedited surge took a whole link

**State:** fixed.

**How it showed.** A tester sent 20 Mbit/s marked EF into a link of 10. Another ingress's customer, far under its half, got nothing for as long as that lasted.

**Cause.** A line whose first frame is a marker goes before all others, but it then sent its expedited frame in the marker's place. So the marker stayed, and the line went first for ever.

**Fix.** The frame that won the turn is the one that leaves.

**Test.** `Queue.LetsNoExpeditedSurgeRideOnTheTurnOfAProbe`.

**Cost.** An expedited packet may wait for one marker.

**Second reader.** A tester reran both cases on real routers, and one with 5 Mbit/s of ordinary packets behind the surge. The other ingress's customer lost nothing.
