# twice-dead-router-shown-up: a dead router's link was shown as `up`

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A router with a leaf behind it crashed twice. `show links` called the link to the leaf `up`, with status 0.

**Cause.** Its other links were `unstable`, which hides whether they are up, and the leaf's stale map said that they were. So the dead router counted as reached.

**Fix.** A link with a verdict is not up, in `is_up` either, if an end that was heard says that it is down. Nor is one that is out of reach.

**Test.** `test_the_link_from_a_dead_router_is_not_up_though_its_others_are_unstable` in [test_stale_news.py](../../../tests/e2e/test_stale_news.py).

**Cost.** A liar whose own link has a verdict can have what lies only behind that link shown as `unreachable`, unless that is heard too.
