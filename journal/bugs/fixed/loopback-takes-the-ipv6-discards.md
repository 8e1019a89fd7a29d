# loopback-takes-the-ipv6-discards: a stopped edge was open in IPv6 after `lo` had gone down

**State:** fixed.

**How it showed.** Found by a tester. While `tallyd` was stopped, `lo` went down and up. 10 of 10 IPv6 packets then took the default route.

**Cause.** Linux puts every IPv6 route that discards on `lo`, and deletes it with that device.

**Fix.** No such route avoids that. So the package has a third unit, which runs `tallyd --discard` whenever `lo` changes, or gains or loses an IPv6 address. The boot's unit now also comes after `systemd-sysctl`, which may switch IPv6 off there.

**Not chosen.** Hooks for ifupdown and the network managers would miss `ip link` and `sysctl`.

**Test.** `test_the_packages_watch_puts_back_what_goes_with_lo` in [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py) runs the unit's command. The tester's script runs no unit, and so still shows the bug. The unit was also tried once under systemd 252.

**Cost.** Three idle processes. Packets still leave until the routes are back: 31 ms in that trial. The routes come back as at a boot, with aggregates whole.

**Tried by a tester.** The first watch heard only of addresses, so a `lo` that had no IPv6 address took the routes for good. It now hears of the link too: `test_so_it_does_if_lo_has_no_ipv6_address_to_lose`.
As second reader: the unit is a real remedy, but less strict than the promise. The time until it acts is [open](../open/loopback-opens-a-moment.md).

**Tried by a second tester.** Thirty other devices that came and went did not wake the watch. Twenty changes of `lo`'s MTU beside a running router woke it twenty times, and no more. Neither IPv4 nor IPv6 lost any of 2,000 packets.
