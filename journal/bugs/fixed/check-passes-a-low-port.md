# check-passes-a-low-port: the service could not listen on a port that the check had passed

**State:** fixed.

**Found by.** A tester.

**How it showed.** With the port 443, `tallyd --check` passed, and the unit then failed again and again.

**Cause.** The check binds as root, and the unit has no CAP_NET_BIND_SERVICE.

**Tried.** The unit was given that capability. A second reader found that systemd then rates its exposure at 2.1, and `test_guide.py` demands 2.0 or less. Neither a stricter `UMask` nor fewer calls on the clock made up for it, so it was undone.

**Fix.** If the service's file names a port under `ip_unprivileged_port_start`, the check asks `systemctl show` for the unit's user and capabilities, drop-ins included. It exits with 3 if they will not do.
Where systemd does not answer there is no service, and the port passes. The library's D-Bus calls were weighed, but a small host may have no bus.

**Test.** `test_a_low_port_passes_the_check_just_if_it_can_be_had_with_the_rights_of_the_unit` in [test_service.py](../../../tests/e2e/test_service.py) compares the check with a real start, for four hosts.
Two fail with the programs of 6ca0de75. A stand-in answers for systemd.

**Cost.** None for other ports.
