# nexthop-group-is-unguarded

**State:** not reached.
**Known issue:** Without `underlay_devices`, on a host with `net.ipv4.nexthop_compat_mode=0`, only one device of a nexthop group to a neighbour is kept from packets out of the mesh.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** By reading, the kernel then answers with only the group's id, which `devices_in_route` does not follow.

**Test.** [The tester's script](../../tests/finds/hosts/nexthop-group-is-unguarded) is expected to fail. It has the steps.
