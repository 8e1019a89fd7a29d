# observed-not-convicted: an attacker that was accused under `observe_only` is not named once the mesh enforces

**State:** not reached.
**Known issue:** When a mesh begins to enforce, traffic leaves a link that is already accused. But the attacker at its end is not convicted, and its other links stay in use, until it harms again.

**How it showed.** [The check of the promises](../../../testbed/promises/RESULTS.md) saw no conviction in 5 plays of 5, each of 20 s. In a lab of six routers there was none after 65 s either, whether the reload came 1, 10 or 30 s after the accusation.

**Cause.** By reading: an observer sends no test copies, and `CopyTester` does not remember what it would have tested. After the reload no packet crosses the attacker, so no harm begins a test.

**To try.** Keep the spoiled routes while observing, and test them at the reload. [restart-ends-the-inquiry](restart-ends-the-inquiry.md) needs the same.

**Test.** `test_an_attacker_that_was_accused_while_the_mesh_observed_is_named_once_it_enforces` is expected to fail.
