# panel-misses-the-pardon

**State:** not reached.
**Known issue:** In a split mesh of over 64 routers, `tally explain` can call a pardoned router proven convicted.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** Only the panel is asked for pardons, and it seats nobody for lacking a conviction.

**Test.** [The tester's script](../../tests/finds/answers/panel-misses-the-pardon) is expected to fail. It has the steps.
