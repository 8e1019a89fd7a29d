# export-denies-a-conviction

**State:** not reached.
**Known issue:** At a router that is cut off, `tally evidence export` says that no such conviction is in force.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `export_evidence` asks for no signers, so it cannot tell that it may be behind.

**Test.** [The tester's script](../../tests/finds/answers/export-denies-a-conviction) is expected to fail. It has the steps.
