# renamed-tun-is-unguarded: the firewall refused nothing once the TUN device was renamed

**State:** fixed.

**How it showed.** Found by a tester. After `ip link set tally0 name mesh0`, 10 of 10 packets from the mesh left by a wire.

**Cause.** The rules went by the device's name, and so did the notes of next hops, the router's own routes and its borrowed addresses. A listed wire that was renamed lost its rules too.

**Fix.** All of them go by the index. A wire is matched by its name as well, in case it is made anew.

**Test.** `test_a_device_that_is_renamed_stays_guarded` in [test_guessed_wires.py](../../../tests/e2e/test_guessed_wires.py), which fails with the programs of a01601c2.

**Cost.** One more lookup of the source's route for each packet from the mesh. The rules show a number in place of `tally0`.

**Second reader.** A tester renamed the device, reloaded, and crashed the service. Packets flowed after each, and the next run made `tally0` anew.
