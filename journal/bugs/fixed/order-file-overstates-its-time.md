# order-file-overstates-its-time: `tally order` gave an `avoid`'s whole length, though it had run since it was signed

**State:** fixed.

**How it showed.** A tester handed an order of 20 s over after 15 s. The tool said "For 20 s", and traffic was back after 5.

**Cause.** The tool printed the length, and not what was left.

**Fix.** It prints what is left, by its own clock.

**Test.** `test_an_order_from_a_file_is_said_to_last_for_what_is_left_of_it`.

**Cost.** None.

**Second reader.** The test fails with the programs of a01601c2.
