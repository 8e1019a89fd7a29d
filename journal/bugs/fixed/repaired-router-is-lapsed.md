# repaired-router-is-lapsed: a new key inherited the lapse of a thief's key

**State:** fixed.

**Found by.** A tester.

**How it showed.** A thief pardoned a convict, which was convicted again. The operator disowned that and pardoned it. Its new key was `lapsed` everywhere.

**Cause.** Notes of convictions go by id and generation, and both keys were of generation 2.

**Fix.** The note goes with the finding, if the operator never certified the convicted key.

**Test.** `test_the_conviction_of_a_forged_key_leaves_no_lapse_for_the_next_true_one` in `test_disowning.py`.

**Cost.** None.
