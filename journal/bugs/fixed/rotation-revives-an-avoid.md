# rotation-revives-an-avoid: an `avoid` that a `clear` had ended came back when the operator's key was replaced

**State:** fixed.

**How it showed.** A tester ended an `avoid` with a `clear` from a copy of the folder, and ran `key rotate --offline`. The routers obeyed the `avoid` again. Those of a01601c2 do not.

**Cause.** Since the fix of [next-order-swallows-a-clear](next-order-swallows-a-clear.md), a replaced `avoid` stayed in memory, held down only by the later order.

**Fix.** It leaves the memory when it leaves the disk.

**Test.** `test_an_avoid_stays_ended_when_a_new_operators_key_ends_the_clear_that_ended_it` failed before the fix.

**Cost.** None.
