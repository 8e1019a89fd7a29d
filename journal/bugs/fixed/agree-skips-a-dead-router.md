# agree-skips-a-dead-router: `tally agree` passed over routers that it was not told of

**State:** fixed.

**How it showed.** A tester gave a NOC a mesh file that lacked the newest router, and killed that router. `tally agree` exited with 0. Only its JSON had `not_asked: 1`.

**Cause.** "Every router" meant every router that was named.

**Fix.** The routers heard say how large the mesh is. `agree` exits with 1 if any but a convict was not asked, whether by a mesh file or by sockets.
From a mesh file that lacks routers, every command warns, and those that give each router's own word exit with 3. The others need [a quorum](../../decisions/most-of-the-mesh.md).

**Left as it is.** With `--socket` or `--router`, `show status` and its like are about the routers named, and `explain --customer` says whose word it gives. `avoid` and `clear` say how many routers took the order, and do not poll the rest.

**Test.** `test_a_router_that_the_nocs_mesh_file_lacks_is_not_passed_over`, and `test_agreement_takes_the_routers_that_were_not_named_too`.

**Cost.** `tally agree` with the sockets of only some routers still compares them, and always exits with 1.
