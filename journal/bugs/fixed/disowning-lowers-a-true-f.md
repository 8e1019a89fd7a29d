# disowning-lowers-a-true-f: disowning anything could undo the operator's own rise of `f`

**State:** fixed.

**Found by.** A second reader of the fix for [disowned-f-stays](disowned-f-stays.md).

**How it showed.** After a backup, `f` was raised from 2 to 4 at some routers, and their certificates then changed again. A rotation from the backup adopted every certificate listed, and disowned an order. A router whose own certificate still said 2 started with 2, until a neighbour showed it the higher figure.

**Cause.** No router listed the replaced certificate by which it had raised `f`, so it could not be adopted. A start took one that was not kept for a forgery.

**Fix.** Routers list those certificates, and lower `f` only for one that is disowned. One that is neither kept nor disowned raises the alarm that asks for `tally key keep`.

**Test.** `test_a_true_f_outlasts_the_disowning_of_something_else` and `test_a_router_names_a_rise_of_f_that_a_rotation_has_left_out` in `test_disowning.py`.

**Cost.** A forged certificate that only a router which was not asked still holds takes a `tally key keep --disown` there.
