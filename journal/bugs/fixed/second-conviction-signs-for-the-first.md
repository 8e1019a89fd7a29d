# second-conviction-signs-for-the-first: signatures for a router's second conviction bore out its first

**State:** fixed.

**How it showed.** A tester's lead, by reading. x was convicted, pardoned, and convicted again. A liar showed the first evidence, hid the pardon, and passed on the others' true signatures. `explain` took the answer for current.

**Cause.** A `Holding` named convicts by id only.

**Fix.** It gives their generations too. A signature counts only for the key that the evidence is against, and a later conviction counts as one that the answer lacks.

**Test.** `test_one_rule.py -k second_conviction`. It fails on the programs of a01601c2.

**Cost.** A byte for each convict. A `Holding` names at most 50, where it named 100.

**Second reader.** Read the change, and ran its test. A `Holding` gives generations only for convicts, so by reading, signatures for a link's second accusation still bear out its first. That was not run.

**Second reader.** The made-up routers of `bench/explain.py` now sign their convicts' generations, as real ones do. `test_large_answers.py` still demands all 2,440 verdicts, and passes.
