# check-passes-a-low-port: the service could not listen on a port that the check had passed

**State:** tried and failed.
**Known issue:** `tallyd --check` passes a port under 1024, on which the packaged service then cannot listen. Add CAP_NET_BIND_SERVICE to its `AmbientCapabilities` and `CapabilityBoundingSet` with `systemctl edit tallyd`.

**Found by.** A tester.

**How it showed.** With the port 443, `tallyd --check` passed, and the unit then failed again and again.

**Cause.** The check binds as root, and the unit has no CAP_NET_BIND_SERVICE.

**Tried.** The unit was given that capability. A second reader found that systemd then rates its exposure at 2.1, and `test_guide.py` demands 2.0 or less. Neither a stricter `UMask` nor fewer calls on the clock made up for it, so it was undone.

**What is left.** A check that refused low ports would be wrong wherever a drop-in grants the capability. It would have to ask systemd for the unit's.

**Test.** `test_a_low_port_that_passes_the_check_can_be_had_with_the_rights_of_the_unit` in `test_service.py` is expected to fail.
