# pardon-supersedes-sound-seals: a pardon made routers take back seals that were right

**State:** fixed.

**How it showed.** In a tester's mesh of 70 a conviction overtook its last accusation, which few routers stored. At the pardon 54 others stored it, and logged that up to 16 of their seals were `superseded`. Those seals all agreed. It showed in three runs of five.

**Cause.** Once the pardon has ended the conviction, that accusation is no longer moot, and neighbours hand it over. A record for sealed epochs was taken to change them all.
The tester suspected the records that are shelved, but only findings are.

**Fix.** Seals that held the blame which replaces the record are not taken back.

**Test.** `Ledger.TakesBackOnlySealsThatAnAccusationWouldHaveChanged`. A second reader ran the tester's script twice. The race came once, when only 16 routers had stored the last accusation, and no seal was taken back.

**Cost.** None.
