# second-accusation-pages-nobody

**State:** not reached.
**Known issue:** While one accusation stands, no alert tells of another that only a cut-off minority holds.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The rule in packaging/alerts.yaml counts routers with any accusation, and not by link.

**Test.** [The tester's script](../../tests/finds/clients/second-accusation-pages-nobody) is expected to fail. It has the steps.
