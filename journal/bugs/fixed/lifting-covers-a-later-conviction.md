# lifting-covers-a-later-conviction: a conviction that was dated back before an unused lifting fell in silence

**State:** fixed.

**How it showed.** Found by a tester, on seven processes. `--lift y` was handed over while y was not convicted. Then y was convicted, with a date a minute back, and a witness was pardoned.
No router called y `lapsed`. Those of a01601c2 did: the fix for [lifted-conviction-lapses](lifted-conviction-lapses.md) brought this in.

**Cause.** Unless a router had seen a lifting end a conviction, it went by the two dates. But nobody signs a conviction's date. A store of a01601c2 also keeps no note of a lifting that was used.

**Fix.** A lifting is also used up once a router has sealed an epoch with it, and has no such conviction, in force or waiting. A router that was away seals only after it has caught up.

**Test.** `test_lapsed.py -k dated_back`, which fails on the programs from before this fix. Also `AConvictionThatIsDatedBeforeALifting`; and `…IsNotLapsedHoweverLongItStoodOrWaited` guards the other side.

**Cost.** One small write for each such lifting. If routers behind a cut are handed a lifting, and learn of its conviction only later, it is a later conviction to them: they need `--lift` again, as in a01601c2.
