# cut-off-routers-unprove-a-conviction

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "A few cut-off routers with stale verdicts can make the NOC call a true conviction unproven."

**Cause.** `askers_for` always picks the routers with the most open items, and their lone signatures count as enough.

**Fix.** Verdicts that many hold are put to signers before those that few hold. Routers that are cut off are asked beside the others and not in their place, and their signatures do not make an answer current.

**Test.** `test_routers_with_stale_verdicts_do_not_keep_a_conviction_from_its_signers`, in `tests/e2e/test_whole_answers.py`.

**Cost.** Up to twice as many routers send a query while some are cut off.
