# replaced-route-stays-gone

**State:** not reached.
**Known issue:** If another route replaces one of `tallyd`'s and is then deleted, `tallyd` does not put its own back.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The kernel tells of no deletion for a replaced route, and `RouteFollower` looks only when news comes.

**Test.** [The tester's script](../../tests/finds/hosts/replaced-route-stays-gone) is expected to fail. It has the steps.
