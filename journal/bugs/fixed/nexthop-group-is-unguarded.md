# nexthop-group-is-unguarded: packets from the mesh could leave by the second wire of a nexthop group

**State:** fixed.

**How it showed.** A tester set `net.ipv4.nexthop_compat_mode=0`, reached a neighbour by a group of two, and sent packets from the mesh out by one of them.

**Cause.** The kernel then names only the group's id in its answer, and the guard read only devices.

**Fix.** The router asks the kernel for each nexthop object that an answer names.

**Test.** `test_each_device_of_a_multipath_route_to_a_neighbour_is_guarded`, "by a group's id alone". It fails without the fix.

**Cost.** One more question to the kernel for each such object, when the wires are looked up.
