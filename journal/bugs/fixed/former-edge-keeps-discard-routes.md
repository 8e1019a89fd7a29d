# former-edge-keeps-discard-routes: a router that was no edge any more went on discarding

**State:** fixed.

**How it showed.** Found by a tester. An edge lost its last prefix by a restart. Its host could not reach the mesh's prefixes by its default route until the next boot. A new name for `tun` left the old routes too.

**Cause.** Only a router with a device looked at discard routes, and only at those of that device's name.

**Fix.** A start removes those of the device that `discard_routes.yaml` names, if that is not its own. It does so after it has laid its own.

**Test.** `test_a_start_without_a_device_or_with_another_removes_the_last_ones` in [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py), which fails with 0.4.0. The tester's case holds.

**Cost.** None. A router that lacks CAP_NET_ADMIN logs `routes_left`.

**Tried by a tester.** The script held, with no discard route left.
