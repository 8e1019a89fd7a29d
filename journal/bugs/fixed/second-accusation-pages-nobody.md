# second-accusation-pages-nobody

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. While one accusation stands, no alert tells of another that only a cut-off minority holds.

**Cause.** The rule in packaging/alerts.yaml counts routers with any accusation, and not by link.

**Fix.** `TallymeshConvictionDisputed` also counts the holders of each accused link. The metrics name only 64, so `tallymesh_unlisted_accusations_digest` stands for the rest, and the rule counts the holders of each value.

**Test.** "an accusation that a few hold is a dispute, though all hold another", in `tests/data/alerts_test.yaml`. Beyond 64: `tests/e2e/test_disputes.py`, and `TheMetrics.TellAccusationsApartThatTheyDoNotName`.

**Cost.** Load `alerts.yaml` again. One more series for each router. Beyond 64, a few routers that lack an accusation raise the alert too.

A second reader checked the edited case in `alerts_test.yaml` in which a liar reports an accusation. This alert is promised on one router's word, and names nobody. The case still demands that no alert names the liar's link.
Another checked `test_disputes.py`: it keeps both of its cases, and the expected failure must now hold.
