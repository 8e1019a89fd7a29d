# disowned-undo-ends-an-avoid: a thief's `--undo` outlasted being disowned

**State:** fixed.

**Found by.** A tester.

**How it showed.** The operator's `avoid` of 20 days stayed gone.

**Cause.** A later order was written over the earlier one.

**Fix.** A replaced order is shelved on the disk while it has time left, and so is each that ended it. When later ones are disowned, the latest true one counts again. An order that the list merely lacks brings back nothing.

**Test.** `test_an_order_is_back_when_those_that_replaced_it_are_disowned_unless_it_was_undone` in `test_disowning.py`.

**Cost.** One more write for a replaced order. Only the oldest 64 about one router or link are shelved.
