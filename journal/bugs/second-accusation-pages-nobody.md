# second-accusation-pages-nobody

**State:** partly fixed; the rest was not reached.
**Known issue:** While 64 accusations or more stand, `TallymeshConvictionDisputed` can miss another that only a minority holds.

**How it showed.** A tester showed it on real routers, with a control that passes. While one accusation stands, no alert tells of another that only a cut-off minority holds.

**Cause.** The rule in packaging/alerts.yaml counts routers with any accusation, and not by link.

**Fix.** `TallymeshConvictionDisputed` also counts the holders of each accused link.

**Test.** "an accusation that a few hold is a dispute, though all hold another", in `tests/data/alerts_test.yaml`.

**Cost.** Load `alerts.yaml` again.

**What is left.** The metrics name only 64 accusations, so beyond those a dispute can still be missed: `tests/e2e/test_disputes.py`.

A second reader checked the edited case in `alerts_test.yaml` in which a liar reports an accusation. This alert is promised on one router's word, and names nobody. The case still demands that no alert names the liar's link.
