# held-device: a restart without `tun` left the old device as a black hole

**State:** fixed.

**How it showed.** Found by a tester, by reading. After `tun` was removed and the service restarted, the device and its routes stayed, and nothing read it.

**Cause.** systemd holds the device from one run to the next, and only a run with a device looked at it.

**Fix.** A run without one closes it, and has systemd let it go.

**Test.** `test_a_restart_without_a_tun_lets_the_held_device_go` in tests/e2e/test_underlay.py.

**Cost.** None.

**Second reader.** A tester ran the test, which uses a real router and a stand-in for systemd, on both builds: it fails on the older one only. It was not tried under systemd itself.
