# cleared-loss-is-judged-again

**State:** not reached.
**Known issue:** A `lossy` segment that is cleared within 35 s of its last loss becomes `lossy` again for 10 minutes, though it has lost nothing since.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `LossJudge::settle` charges the last seven intervals again, and the offence's date is not compared with the order's.

**Test.** [The tester's script](../../tests/finds/detection/cleared-loss-is-judged-again) is expected to fail. It has the steps.
