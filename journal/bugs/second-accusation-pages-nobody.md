# second-accusation-pages-nobody

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. While one accusation stands, no alert tells of another that only a cut-off minority holds.

**Cause.** The rule in packaging/alerts.yaml counts routers with any accusation, and not by link.

**Fix.** `TallymeshConvictionDisputed` also counts the holders of each accused link.

**Test.** "an accusation that a few hold is a dispute, though all hold another", in `tests/data/alerts_test.yaml`.

**Cost.** Load `alerts.yaml` again. The metrics name only 64 accusations, so beyond those a dispute can still be missed.
