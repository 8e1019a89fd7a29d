# failing-start-holds-the-device: no fallback served while every start failed

**State:** fixed.

**How it showed.** Found by a tester. On a read-only disk each start failed, and the unit tried again for ever. 0 of 200 packets for `fallback_routes` took the uplink.

**Cause.** The device went into systemd's store before the start could fail, and its routes stayed with it.

**Fix.** It is stored when the router is ready, and a start that fails takes it out.

**A wrong guess.** `sd_listen_fds` seemed to tell whether a device is held. But it fails once the descriptor is closed, as it is by then.

**Test.** `test_a_fallback_serves_while_every_start_fails_though_the_device_was_held` in [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py), which fails with 0.4.0. The tester's case: 92 of 100 in each family, as each try has the device for a moment.

**Cost.** After a restart that fails once, a routing daemon must install its routes again. Meanwhile the host is as after a stop.

**Tried by a tester.** The script held: 91 and 93 of 100 packets fell back through 33 failed starts.
