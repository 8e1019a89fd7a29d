# step-back-locks-an-avoid: after a step back an `avoid` could not be undone, and came back once it had ended

**State:** fixed.

**How it showed.** A tester signed an `avoid` while all clocks were 200 s ahead. After the step, `--undo` was refused as the older order. One of 60 s came back for two minutes, and a step forward by an hour ended one of 20 minutes.

**Cause.** Orders ranked and ran by the signer's date, which no step moved.

**Fix.** A step moves the date by which an order runs. Its rank stays as signed, and a new order can sign a higher one. `tally` does so by itself if a router holds an order whose date has yet to come. With `--out` it asks no router, so the refusal of `tally order` names the `--rank` to sign with. See [dates across a step](../../decisions/dates-across-a-step.md).

**Test.** `AStepBack.LetsAnOrderBeUndoneForGoodByOneOfTheRankThatTheRefusalNames` and `AStepOfTheMesh.LeavesAnOrderItsLengthWhateverBefallsTheIngress` fail before. `test_an_order_from_a_clock_that_was_ahead_can_be_undone` runs `tally`.

**Cost.** Such an order is signed twice, so a passphrase is asked for twice.
