# frr-misses-a-flap: FRR's routes into the mesh stayed away after the device had gone down and up

**State:** fixed.

**How it showed.** A second reader repeated it: after `ip link set tally0 down` and at once `up`, FRR 8.4 listed its BGP routes as installed, and the kernel had none. With 2 s between the two, they came back.

**Cause.** The kernel drops a device's routes when it goes down. FRR installs its own again only if their next hop has been out of reach, and `tallyd`'s route to that was back before FRR looked.

**Fix.** When the device comes back, `tallyd` puts its routes back, removes them, and adds them again a second later.

**Wrong guess.** Only to wait mended IPv6. The kernel does not tell of the IPv4 routes that go, and FRR keeps them if the device is up again.

**Test.** `test_frr_puts_its_routes_back_after_the_device_has_gone_down_and_up` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py), which fails before.

**Cost.** The routes come back a second after the device. An FRR that stalls for all of that second still misses it; `clear bgp *` then helps.
