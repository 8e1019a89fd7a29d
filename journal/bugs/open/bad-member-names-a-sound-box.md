# bad-member-names-a-sound-box

**State:** not reached.
**Known issue:** If one member of a bundle that all paths cross loses probes, the alarm, the export and `tally-verify` can name sound boxes behind it.

**How it showed.** A tester had one member of eight drop 20%. One to three of the four sound boxes behind the bundle were named, and the faulty one was not.

**Cause.** `table_of` and `additions_to` in `locator.cc` count each probe as an independent draw. A bad member picks whole ports, so two unlucky ports on one path pass for thousands of draws. `hop_facts` in the checker does the same.

**To try.** Score by ports too. Name a hop only if far more of the losing ports cross it than chance would give, and otherwise say that some ports lose on every path.

**Test.** [Its script](../../../tests/finds/probes/bad-member-names-a-sound-box) is expected to fail.
