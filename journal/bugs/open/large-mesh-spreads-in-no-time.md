# large-mesh-spreads-in-no-time

**State:** not reached.
**Known issue:** In a mesh of 65 routers or more, the time that `tally explain` gives for a verdict to reach the last router is wrong, and mostly 0.00 s.

**How it showed.** A tester compared it with the routers' events, which showed 0.6 to 0.8 s in a mesh of 70. With 60 routers it was right.

**Cause.** `story_of` has dates only from a panel of 2`f` + 1 routers, and `range_of` drops `f` at either end, which leaves one.

**To try.** Put each verdict's date into the status, which every router gives, or leave the figure out.

**Test.** [Its script](../../../tests/finds/operator/large-mesh-spreads-in-no-time) is expected to fail.
