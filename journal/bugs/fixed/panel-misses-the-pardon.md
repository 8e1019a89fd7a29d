# panel-misses-the-pardon

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. The report: "In a split mesh of over 64 routers, `tally explain` can call a pardoned router proven convicted."

**Cause.** Only the panel is asked for pardons, and it seats nobody for lacking a conviction.

**Fix.** The panel has 2f + 1 seats for each group of routers that hold the same blame, so also for those that hold none.

**Test.** `ThePanel.TakesInThoseThatLackBlameAndMayHaveItsPardon`.

**Cost.** A larger panel while routers differ.
