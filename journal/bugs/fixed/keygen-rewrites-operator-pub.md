# keygen-rewrites-operator-pub: a run that changed nothing still wrote files

**State:** fixed.

**How it showed.** `operator.pub` got a new date at every run, so tools that go by dates saw a change. From 100 routers on, so did every `mesh.roster`.

**Cause.** Neither was compared first.

**Fix.** Both are, by the code that compared the routers' copies of `operator.pub`.

**Test.** `PrefixPlanTest.ARunThatChangesNothingTouchesNoFileNorAnyRoster`.

**Cost.** None.
