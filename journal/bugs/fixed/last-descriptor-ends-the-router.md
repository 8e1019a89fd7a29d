# last-descriptor-ends-the-router: a router that changed its firewall with one descriptor left exited

**State:** fixed.

**How it showed.** A tester suggested a reload with no descriptor to spare. With none, the reload is refused. With exactly one, an edge exited with "Unable to initialize Netlink socket".

**Cause.** libnftables ends the process if it cannot open its socket, and it was started anew for each change of the rules. The socket that was opened first, to find that out, took the last descriptor.

**Fix.** Each table keeps the library, and its sockets, from the start. The draft is deleted by a command.

**Test.** `test_a_router_that_must_change_its_rules_with_its_last_descriptor_lives` in `test_host_firewall.py`.

**Cost.** Six more descriptors at an edge.
