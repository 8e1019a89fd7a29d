# gap-ends-too-soon: a restart's gap ended before counting began

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** With 30,000 routes, a customer lost up to 1,960 packets after the gap's end, and the answer allowed for 475.

**Cause.** The first span began when the daemon's members were made, and so before the device and the routes were set up.

**Fix.** It begins at the end of the start.

**Test.** `test_the_gap_of_a_restart_lasts_until_packets_can_be_counted`.

**Cost.** None.

**Tried by a tester.** The change was read, and its script holds on real routers.
