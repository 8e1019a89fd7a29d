# link-through-the-mesh: a link without a wire came up through the mesh itself

**State:** fixed.

**How it showed.** Three routers peered between loopback addresses that lay in their own prefixes. When a wire was deleted, the route to that neighbour fell to the one into the TUN device.
The link came up again over the other two, carried its own datagrams, and cost customers two more outages. It still showed `up` after 230 s, and the alarm blamed the MTU.

**Cause.** Nothing kept a router's own datagrams out of its TUN device.

**Fix.** The firewall drops UDP from the router's address and port that would enter the mesh, and UDP for them that has come out of it, as when the host of a router in between routes it in.
Each second the router asks the kernel for its route to each neighbour. One that leads into the device is the underlay fault `loop`, and its MTU is not judged.

**Test.** tests/e2e/test_link_through_the_mesh.py, in both families. The link now comes up 0 times.

**Cost.** A comparison of the port in the kernel for each UDP packet that enters the mesh or is for the host. A link over a tunnel that crosses the mesh cannot be seen, and the guide says so.
