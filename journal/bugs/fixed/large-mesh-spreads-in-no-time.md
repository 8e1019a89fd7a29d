# large-mesh-spreads-in-no-time: in a large mesh every verdict reached the last router "0.00 s after the first"

**State:** fixed.

**Found by.** A tester.

**How it showed.** In a mesh of 70 the routers' events showed 0.6 to 0.8 s, and `explain` said 0.00 s.

**Cause.** From 65 routers on, only 2`f` + 1 are asked for dates, and `f` are left out at either end.

**Fix.** The figure is given only if all routers heard have given dates. Otherwise `explain` and the page leave it out, and `spread` is `null`.

**Not taken.** To put each verdict's date into the status. Statuses would then differ at every router, and in a large mesh they are fetched by parts that most have in common.

**Test.** `test_the_tools_tell_of_an_attack_among_66_routers`.

**Cost.** In such a mesh the figure must come from the routers' events.

**Tester.** Its script holds. Nothing else was tried.
