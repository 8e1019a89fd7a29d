# disowned-lift-stays: a thief's `--lift` outlasted being disowned

**State:** fixed.

**Found by.** A tester.

**How it showed.** A lapsed router stayed readmitted after all had restarted.

**Cause.** The note of the conviction was closed for good. A forged pardon of the lapsed key erased the note, with the same effect.

**Fix.** A start opens a note again if it counts more liftings than the ledger has. Notes that a forged pardon has erased are made again from the findings.

**Test.** `test_a_lapse_is_back_when_the_pardon_that_lifted_it_is_disowned_and_can_be_lifted_again` in `test_disowning.py`. The next test has the forged pardon.

**Cost.** None.
