# observe-only-on-one-word: one router had the whole mesh shown as only observing

**State:** fixed.

**How it showed.** One router of four said `observe_only`. `explain` no longer said that traffic avoids a convicted router.

**Cause.** Any router's word was enough, and it was not named.

**Fix.** The warning needs most of those heard. Fewer are named, as saying so of themselves, in `explain` and on the page.

**Test.** `test_one_router_does_not_put_the_mesh_in_observe_only_mode`, in `tests/e2e/test_proven_blame.py`, fails without the
fix.

**Cost.** None.

**Second reader.** Read both uses, and found no way for fewer than half of those heard to raise the warning.
