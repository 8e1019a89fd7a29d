# stopped-edge-in-the-clear: a stopped edge sent the mesh's packets by its default route

**State:** fixed.

**How it showed.** Found by a second reader. On an edge with a default route, 20 of 20 packets for another router's prefix left by that route, unencrypted, before `tallyd` had started and after it was stopped.
So they did while `tally0` was down, and for a second after it came back.

**Cause.** Only routes into the device kept those packets from the default route, and they go with it.

**Fix.** [A discard route](../../decisions/discard-routes.md) under each, which outlasts `tallyd`, and a unit that adds them at boot. A tester then found that a last resort for the same prefix still served, and that a mistyped `tallyd.yaml` left a boot without them. That page has both fixes.

**Test.** [test_discard_routes.py](../../../tests/e2e/test_discard_routes.py), and the package's test of a boot and a purge in [test_guide.py](../../../tests/e2e/test_guide.py). The unit's order at a real boot has not been tried.

**Cost.** One more kernel route for each of `tallyd`'s. A host that relied on its default route while `tallyd` is stopped must name those prefixes in `fallback_routes`.
