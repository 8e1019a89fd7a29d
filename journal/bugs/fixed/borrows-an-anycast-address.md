# borrows-an-anycast-address: an edge sent its own traffic from an anycast address

**State:** fixed.

**How it showed.** Found by a tester. Two routers were certified for one service address. Once a host had it, even as deprecated, it sent from there, and the other router kept the answers.

**Cause.** The first certified address was taken, whatever its scope, and though it was deprecated or another router's too.

**Fix.** `sources_into_mesh` passes over addresses that are deprecated, not global, or in a longer prefix of another router. It prefers one that only this router is certified for, then one of a shared subnet, and last a shared single address. It also overrules the kernel where that would take a worse one.

**Test.** `test_the_host_does_not_send_from_an_address_that_another_router_has_too` in [test_own_routes.py](../../../tests/e2e/test_own_routes.py).

**Cost.** Every edge follows the other routers' certificates, once a second. Without `learn_routes` it knows of a shared address only about a second after the other owner has come into reach.
